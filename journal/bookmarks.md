# A subscriber with no rules, and a filter

The rules on repeats and copies take about 700 lines in Rust, and as many in Python. A JavaScript subscriber without them [showed orders twice at a failover](a-library-for-browsers.md), and we did not want a third copy.

## Who decides a repeat

We had planned to have the node mark `repeat` as it releases a [withheld copy](withholding-a-copy.md). That was the wrong place.

| Option | Result |
|---|---|
| The node marks a withheld copy once the first is settled | Not built. The subscriber gets nothing of the second node for as long as the first is down (111.3), which is just when a firm has failed over. Nor can it mark a plain retry |
| The node runs the library's cursor | Not enough: [only the subscriber knows](copies-of-an-order.md#why-the-node-cannot-decide-alone) what it read at a node that has died |
| The node runs the cursor, and sends it with every order | Not built. A brief cursor has a few hundred bytes for each publisher |
| **The node runs the cursor, and the subscriber carries it from node to node** | Chosen |

The node sends its brief cursor now and then, and the client keeps that and the text of each later event. It sends all of it to the next node, which loads the cursor and admits those events, as `evencast subscribe --after` does with a file. So the client reads none of it, nothing is withheld, and the Rust cursor decides. A new bookmark is due when the events since the last are four times its size, so a busy stream grows by at most a quarter.

A bookmark is a reader's input to code that used to see only a node's. A cursor can claim 2^60 open copies in 40 bytes, and some of its loops are over copies. So the node bounded those, the bookmark's size and the time to read it, and read it in the pool. That was [not enough](bounded-cursors.md).

The JavaScript subscriber passes the subscribers' cases of `test_every_client.py` and `test_plain_copies.py`. `test_every_writer.py` kills or stops its node and the writer's in mid-flow, while it resumes from a saved bookmark again and again.

At 20,000 orders/s from one publisher, a subscriber in Node had all of 40 s with no lost connection, 2 ms after their instants at the median and 13 ms at worst among those sampled. It took 0.4 cores, and its largest bookmark had 1.2 MB. That was one run, in the profile `dev`. Thousands of publishers have not been tried.

**Python's copy of the rules stays.** A released program may name a node of the last release among its endpoints, reads `cursor`, and expects `save()` to give a cursor that is exact after each event. A bookmark gives none of those.

## The filter

A library's cursor must move past the orders that the node leaves out, or it would resume from far back. It must also count each turn of a writer, or its ranges of turns would grow with every hole.

A new message for "passed up to here" would have needed the writers' turns too, and new rules in both cursors. Instead the node sends a **stub**: the order cut to its first byte. That matches no prefix unless the whole order did, so the library applies the filter again, and needs no flag. Plain orders cost one stub for each publisher and tick. A writer's cost one each, so for them the filter saves bytes and not the library's work. A subscriber with a bookmark gets no stubs.

One rule had to change. A cursor kept 100 runs of consecutive numbers, which had meant 100 seconds. With a filter it meant 100 orders, and a later retry would have come unmarked. A run now spans the numbers that were left out.

Both kinds of subscription are fed by the pool alone. The path of other subscribers gains only a test of whether theirs is such a one.

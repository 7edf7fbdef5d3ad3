# 3.5: the documented retry published an order twice

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A retry began 75 s after its first attempt, reached a busy node at 97 s, and was published again.

## The cause

A retry could begin within 90 s and last 60 s more, while the node forgot after 90 s. Nothing bounded how long an order could lie in a connection.

## The fix

A node keeps ids for 160 s, and takes no order after the deadline in its [terms](../terms-of-an-order.md). An id that a library chooses holds the
second of its making. A retry of one that is over 150 s old is sent with a deadline that has passed, so the node can find it but not publish it. A
publisher does the same for any id that it saw end unknown.

Nobody can know the age of an id that the trader chose, in a new process. So when the core does not know such a retry, the API's thread reads the node's own
chain back through the log, a piece at a time. The retry is refused as `catching_up` meanwhile, which the libraries wait out. It then gets its first number, or is
published if the log does not have it.

| Option for a trader's own ids | Verdict |
|---|---|
| Refuse every such retry that the node does not know | A busy node could then never settle an order that did not reach it, which the manual promises within 90 s. |
| Keep more ids in memory | It only moves the edge, and a start must read them all. |
| Keep a Bloom filter of all ids on disk | It fills up, and is lost with the disk. Both end as the first option does. |
| **Search the log** | It costs nothing until such a retry comes, and survives a restart and a new disk. |

## What it costs, and what is left

A busy node holds 160 s of ids in place of 90 s, at 8 bytes more each. A retry under a trader's own id that the core does not know waits for the search. On three real nodes, a retry that came 175 s
and 3.3 million orders late got its first number in 0.3 s, from a log of 215 MB in the page cache. Before the fix it was published again.

Since [20.6](20.6-id-from-a-fast-clock-is-published-twice.md), the search is made for a library's ids too.

A retry under a trader's own id whose first attempt is past retention is still published again. I built the safe answer: a search that ended before the chain's beginning refused the retry as `old_id`. On three real nodes with
logs of 1 MiB, after 170 s and 11,000 orders:

| | The retry of a retired order | 20 retries of orders that had never arrived |
|---|---|---|
| As it is | Published again | All confirmed |
| With the refusal | Unknown, and not published | All unknown |

Every node that has run for longer than its retention is in that state for good. So the refusal takes away the documented retry within 90 s, from every trader with ids of its own, to guard a retry that comes half an hour too late
at the default retention. I undid it.

No rule does both. Take a node with a new disk, whose early orders all peers have retired. In one history a retired order had this id, and in the other the first attempt was lost on its way a second ago. The node can
learn the same bytes in both, and the retry is the same frame. A filter of old ids on disk would not be there to tell them apart. Only the trader knows the age, and a library's id says it.

A search that took over 100 s used to give no result, since the core might have forgotten an order that was published after its start. A tester saw that by reading. Such an order now ends its own search, so any other result counts however late it comes.

## Tests

`a_busy_node_knows_an_id_until_its_last_retry_has_timed_out` in crates/proto, `a_retry_that_the_node_may_have_forgotten_only_asks` in both libraries,
and `the_node_keeps_the_terms_of_each_order` and old_orders.rs in crates/api/tests/server. The last test there shows the open part.

## No fix is left to try

The tape is kept for a quarter as long as the log, so it knows no id that the log has lost. Only a retry that comes long after the documented 90 s, under an id of the trader's own, can meet this. The first test of `crates/api/tests/server/old_orders.rs` bounds it.

## Two parts that could be fixed after all

**A timely retry.** The account above was wrong to say that only a late retry meets this. [74.3](74.3-timely-retry-publishes-twice.md) doubles a retry that begins at 80 s and reaches a restarted node at 115 s, and its fix went by the time in a library's id. A node now takes any other id to be 150 s old, which is the most that a timely retry can reach. It publishes the retry only if its memory or its log covers that.

The cost falls in the first minute after a start, at a node whose log has retired its earlier batches and has none of its own that is 150 s old. A retry of an order that never arrived then ends as unknown.

**A late retry by the same publisher.** The library knew when it had sent the order, and threw that away at the outcome, or 300 s after an unknown one. It now keeps the times of its last 131,072 orders under the trader's ids, and after 150 s a retry of one only asks. A publisher that lets the library choose its ids keeps nothing.

The tests are `a_traders_own_id_is_taken_to_be_as_old_as_a_timely_retry_can_be` in `crates/api/src/old_orders.rs`, and those with `knows_the_age_of_a_traders_own_id` in both libraries. The test that is expected to fail has moved to that file too, since it now needs a node that has run for a minute.

## The retry says its age

"No fix is possible" was wrong. It took the frame as fixed, and the two histories differ in something that the client knows: when it first sent the order. A `retry` message now carries that time, by the connection's clock, so a wait in the socket does not make the order seem younger. The node publishes a retry that it cannot find only if its memory or its log reaches back to that time, or to the time in a library's id. A retry with neither is taken to be as old as the venue, and the guess of 150 s is gone.

| Option | Verdict |
|---|---|
| Refuse whenever the search meets retention | Built before, and undone above: 20 of 20 timely retries ended as unknown |
| A new field in the binary `terms` | A node of 475c4788 calls a longer frame invalid, and then refuses the order as `expired` |
| An age in place of a time | A retry that lay in a socket for 60 s would seem 60 s younger |
| **A message of its own** | An older node calls it invalid, counts a bad frame, and goes on by `terms` as before |

The libraries send the time for every own id whose first attempt they made, or whose age the caller gives (`age_s`, `with_age`, `--age`). Two slips showed on the way. The libraries noted a retry of unknown age as a first use, so a second retry would have stated a false age. They also measured ages only by the monotonic clock, which stops in a suspended host.

The cost falls on clients of 475c4788, and on callers that give no age. At a node whose log has retired anything, their retry of an own id that never arrived ends as unknown, where it was published.

The tests are the last ones of `crates/api/tests/server/old_orders.rs`, `a_late_retry_under_a_traders_own_id_is_not_published_again_once_the_first_is_past_retention`, which was expected to fail, and those with `the_age_of` in both libraries.

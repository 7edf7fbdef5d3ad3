# 7.21: After a long cut, witnesses with a gap keep a publisher from ever confirming again

Found by the second core tester, a model. Its grade is Stuck, and it is fixed. It came with the witness's half of the fix for 1.1.

## The promise

Once the faults end, every node takes and confirms orders again (D15).

## How it shows

In a venue of four, node 1 is cut off just after its last three orders have left, so their acknowledgements are lost. Any cut of a busy publisher
does that. The others' logs wrap, and two members join, one after the other. Each is rightly told a `gap` in node 1's chain, since node 1 is out of reach.
The cut then heals. Node 1 accepts orders, but confirms none, though every node is up and in touch. If the acknowledgements arrive before the cut,
all is right. By reading, only a restart of node 1 mends it, and witnesses that were away or have new disks do the same as joiners.

## The cause

`Witnesses::tally` in crates/proto/src/confirm/witnesses.rs counts a witness only once all before its last gap is confirmed. Here over a third of the
witnesses have a gap that ends past the last confirmed order, so the others are too few to confirm what is in it. The publisher still keeps those
orders, but a witness never goes back for a hole that it has given up. Nothing else raises `confirmed` or `inherited` while the node runs.

## The fix

The witness's half of the fix for bug 1.1 had brought this in. A witness gives up orders that their publisher still has only when two thirds of a draw of peers have retired them, and the publisher is out of reach. So those orders
did spread, and only their acknowledgements were lost. Once they have waited for 90 s, which is the least that a log keeps, the publisher counts such witnesses, provided that it still has the orders itself. Orders that it has lost are never confirmed.

| Option | Verdict |
|---|---|
| Have the witness fetch the hole after all | A log cannot show subscribers orders behind its head, so the disk would hold what nobody is given. |
| Tell the traders that the outcome is unknown, and go on | They learn of confirmation by one rising number, so that needs a new message in the client protocol. |
| **Count those witnesses after 90 s** | It ends as it would have, had the acknowledgements arrived: the orders are confirmed and retired, and late nodes have a gap. |

The cost is that such an order is told `confirmed` when fewer than two thirds of the present witnesses ever had it.

A rule with no exception was looked for again, on paper, and none was built:

| Option | Verdict |
|---|---|
| Have the witness fetch the hole as it mends damage | Replays wait at a hole that is being mended, and `disk_ok` is false meanwhile. A dishonest publisher could make a gap in its own chain, and hold up every replay at its witnesses by filling it slowly. |
| Have the witness go back to the hole's start | It would drop later orders that it has acknowledged, on the word of their publisher alone. |
| Count the witnesses of the roster under which the order was sent | It does not help if those have new disks. |
| Confirm nothing until the publisher is restarted | Its next opening confirms all before it, so the end is the same, and an operator has to act. |
| Give up no hole until its orders are known to be confirmed | A new node would not catch up while any busy publisher was down. |

`orders_that_the_venue_has_taken_and_retired_do_not_stop_confirmation_for_good` in `crates/proto/tests/venue/confirmations.rs` shows it. The test of bug 1.1 beside it now waits two minutes, and its lost orders stay unconfirmed.

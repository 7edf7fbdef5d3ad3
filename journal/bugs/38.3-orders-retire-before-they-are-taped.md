# 38.3: Confirmed orders are retired before a stopped tape has them, and their publishers then stay off it

The tape's first tester, a model, found it. Its grade is Loss, and it is fixed.

## The promise

A confirmed order is on the tape once (Taped). Orders that are confirmed while too few clerks run come on it once the clerks are back.

## How it shows

The only clerk of four members is down for 100 s, and the logs hold 1 MiB. Nobody loses a disk, a key or a seat. The clerk returns, and the tape goes on, with empty blocks and no complaint in `status`.

| Confirmed orders | In no block after 30 s |
|---|---|
| Those that the logs had retired | 3,100 of 3,100 |
| Later ones, which the logs still held | 500 of 500 |
| New ones from the same two publishers, after the clerk's return | 200 of 200 |

With logs of 1,024 MiB, all came. At the default retention the tape would have to stop for as long as the venue takes to fill 16 GiB.

A script showed it on real daemons.

## The cause

A batch gets on the tape only if it leads back by hashes to its publisher's last batch there, or to an opening (`path` in crates/tape/src/chain.rs). Retention knows nothing of the tape, and takes the batches in between.
By that rule the publisher's next start ends it, for new orders.

The mend is for a publisher to keep its batches until they are final, as it [keeps unconfirmed ones](../keeping-own-orders.md), and to refuse orders when it can keep no more.
That stops the stream with the tape, so it belongs with the switch that makes `confirmed` mean final.

**Since [the tape decides](../one-answer.md).** A publisher keeps its batches until they are final, and offers them to the clerks again. `orders_that_every_peer_has_retired_during_a_stop_become_final_and_are_no_gap` in `crates/proto/tests/venue/confirmations.rs` shows it.

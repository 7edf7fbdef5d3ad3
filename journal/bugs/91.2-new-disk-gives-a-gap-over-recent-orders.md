# 91.2: A node with a new disk gave a `gap` over orders that were 50 s old

The developer of the clients' fixes, a model, met it once in [seven records of clients under faults](91-leads.md), on real daemons at 2a71da4c.

**The promise.** Every log keeps at least 90 s, and confirmed orders are a `gap` only if they are too old for the peers' logs.

**How it showed.** Five nodes had logs of 2 MiB, on seed 9107. Node 1 lost its disk eight times in two minutes, and node 4 once. A replay from the beginning at node 1, 27 s after its last start, got a `gap` over node 3's orders. The last of those was 50 s old. No fault had been in force for 14 s, and replays at the other four nodes gave that order.

**Cause.** The order after the gap was the first record in node 1's log, and was followed by other members' orders that were up to 180 s older. So the log had retired its first segments, though its files were not kept to prove that. The fix of [80.8](80.8-catch-up-fills-a-small-disk.md) let a fetched segment go once most of it was old, and a catch-up fetches all chains side by side.

**The first fix** kept such a segment until all of it was old, but only while the log took under a quarter of its room. A tighter disk still dropped young orders.

**Fix.** On any disk, the chains that have young batches in the segment are first copied to the log's end. The segment goes once those copies are synced. If they are over half of it, it stays until they are old.

**What failed.** To retire the segment before its copies were synced lost some of them at a stop. To wait for one sync after another freed only half of the test's log in 60 s, so one round now copies from all the segments that must go.

**Cost.** A disk that is already full takes no copy, so it can refuse orders for up to 90 s after a catch-up.

**Test.** `young_orders_stay_while_the_old_ones_around_them_go` in `crates/store/src/tests/history.rs`.

## State

It is fixed.

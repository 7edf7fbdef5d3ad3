# 205.2: An order's time of arrival can lie before it was sent

A model found it on real daemons of 9908af50, and 8faa7a69 has it too.

The promise: an order's `arrived_ns` is "when it became readable here".

**How it shows.** Six nodes share one clock, and lose a fifth of their datagrams. The reader's node is paused for some tens of milliseconds at a time. Then 60 to 98 of 10,800 orders had an `arrived_ns` over 3 ms before their instant, by up to 48 ms, in 3 of 3 runs. Both controls passed, which lose nothing. With no pause, 32 nodes on four busy cores showed it for a few orders at 5% and 20% of loss, by up to 85 ms. That is before the trader had sent the order.

**Nobody reads early.** No subscriber had any of these orders before its instant. Only the stamp is wrong, but a firm that compares stamps would take it for a head start.

**The cause.** `Streams::drain` in crates/proto/src/stream/place.rs hands over the batches that waited behind a hole with the stamp of the datagram that filled it. A node that is behind reads timed copies before repair's answers, so that datagram can be older than the batches that it frees. `arrival` is judged by the same stamp, and so is `expired`, which could then be missing. That was not run.

**The fix.** Each chain remembers the latest arrival of a batch that had to be placed, and hands nothing over with an earlier stamp. That is simpler than a stamp for each waiting batch, and as true, since the node had read that later datagram first. A timed copy that follows its chain's head does not pass there.

**The test** is `a_batch_that_waited_behind_a_hole_is_not_stamped_before_its_own_arrival`.

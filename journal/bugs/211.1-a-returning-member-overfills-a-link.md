# 211.1: A returning member overfills a publisher's link

A model found it on real daemons behind Linux routers, at 8faa7a69.

**How it showed.** A publisher's orders took a third of its link, and `sender.link_mbit_s` was true. Its nearest peer came back after 30 s. For the next 8 s, two other peers read up to 40% of those orders over 5 ms apart at 20 Mbit/s, and 10% at 100 Mbit/s. Any member can ask for as much at any time.

**Cause.** Three senders answered that peer, on three threads, and only the repair server knew of the link. A clerk sent 200 notes at once, and the replica's feeder a window of 64 pieces, or 2,500 from its pool. The repair server also let each peer have a first slice at once, however many asked.

**Fix.** All three draw on [one allowance](../one-allowance-of-the-link.md).

**Tests.** They are beside the code, in `spare_link.rs`, `replica_sender.rs`, `clerk_sender.rs` and the clerk's `link`.

**The case, run again.** The builds took turns on a quiet machine, three times each. The share is of the orders that two peers read over 5 ms apart, in the 8 s after the return.

| Link | At 9908af50: share, and the latest order | At 6f520563 |
|---|---|---|
| 20 Mbit/s | 28 to 53%, 532 to 839 ms | None, 3 to 4 ms |
| 100 Mbit/s | 2.3 to 4.4%, 9 to 12 ms | 0 to 0.1%, 3 to 4 ms |

Before the return the latest came 1 to 4 ms after its instant, in both builds. The publisher still stops saying `fair` for much of the catch-up. It said so in 24 to 43% of the samples at 20 Mbit/s, and in 67 to 100% at 100, against 5 to 12% before.

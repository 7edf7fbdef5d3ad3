# 200.3: A held opening delays its member's first orders (open, no test in CI)

The fix of [186.6](186.6-openings-make-subscribers-reconnect.md) caused it. A second reader, a model, found it by reading, and the node's benchmark met it.

**How it shows.** A node tells its subscribers of an opening only once that is on its own copy of the tape, and the member's later orders wait behind it. A publisher takes orders at most 150 ms after its own copy has the opening. So at a node whose copy is further behind, by up to 3 s, the first orders after an honest start come late, and as `replayed`. A colluder reads them on time.

In `bench node`, thousands of members open just before their first orders. At an even 120,000 orders/s the hand-over was then 2.1 s at p90, where it was under 1 ms at p99 without the wait. At 150,000 the subscriber was seconds behind, and its reading of the log took 0.67 cores. That was not traced. The benchmark now waits for the openings to be final, so it no longer shows this. To see it, set `settling` in testbed/bench/src/script.rs to zero.

**Why the fix stays.** Without it, one member made 8 to 9% of all orders late at a node of its choice, for as long as it liked.

**To try.** Release an opening once a batch with orders follows it, unless that member has had one abandoned. The first abandonment would then still cost each subscriber a reconnection.

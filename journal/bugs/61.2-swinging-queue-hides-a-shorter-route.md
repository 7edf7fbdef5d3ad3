# 61.2: A queue that swings hides a route that has shortened for a few (open, no test in CI)

A second reader, a model, found it by reading the watchers' code, and showed it in the simulator. Its grade is Wrong. It needs a route that has shortened, and the colluder's own host.

## The promise

Nothing that a peer does moves its copy earlier. WATCHERS.md says that a route that shortens for only a few senders is seen while the gateway answers within a second.

## How it shows

Colluders play `shorter-for-a-few`, and make their queue 60 ms deeper for part of every 1,013 ms. They then read early in three runs of four.
Each figure is the early side of one simulated run of a listed venue on `clean`, with 5% colluding, for two or three minutes.

| Members | Seed | Deeper for | At most, with a steady queue | At most, with one that swings |
|---|---|---|---|---|
| 40 | 6104 | 450 ms | Under 0.4 ms | 30 ms |
| 40 | 6105 | 450 ms | Under 0.4 ms | Under 0.4 ms |
| 80 | 6121 | 600 ms | 0.14 ms | 3.4 ms, and 2.8 ms at p90 |
| 80 | 6122 | 600 ms | 0.11 ms | 11.8 ms, and 2.9 ms at p99 |

The gain is on a few publishers' orders. This form lengthens the route from all others, so its mean gain stays far below zero.

## The cause

This is by reading, and the runs were not traced. As in [61.1](61.1-pulsed-load-makes-neighbours-late.md), the cap is the sender's round trip to the gateway less the watchers' delay.
A watcher tells the lesser of its last two samples, and `sample_gateway` takes the greater of two that differ. Both choices raise the cap, so a swing passes for distance and half of it pays.
Taking the lesser there would make 61.1 worse. A mend for both needs the two figures to be of the same moment, or a cap that does not rest on the gateway.

## The fix

The sender now keeps the least of its last 24 to 48 samples, since [its own trace](../own-routes.md) bounds the harm of a low one. `a_queue_that_swings_hides_no_shorter_route` passes. In that test the queue is steady during the start. One that swings from the first pays until a sender has sampled it while it is shallow.

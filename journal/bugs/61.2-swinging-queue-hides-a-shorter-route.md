# 61.2: A queue that swings hides a route that has shortened for a few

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

## The second fix
A queue that was 300 ms deeper for 650 ms of every 1,013, from the first moment, gave false credits of up to 115 ms among 80 simulated members. They lasted from about 14 s to about 50 s after the start, on each of three seeds. There were three causes.

| Cause | Mend |
|---|---|
| A watcher whose own route had grown met a router far past the anchor, and then silence. That counted as a sight of the listed route | It now counts as a route that has left its anchor. If the gateway is late too, [only a sender's own trace](../routes-adrift.md) earns the site anything |
| A watcher told of a delay only after its second echo to the anchor, 8 s after its first sight | The first echo is enough |
| A watcher told the lesser of its last two delays, and a sender's only sample might meet the deepest | Once both show a delay, it tells the greatest of its last four |

`a_queue_that_swings_from_the_first_hides_no_shorter_route` reads every credit each second from the start. It failed before, and no false credit now shows on any of the three seeds. `a_watcher_tells_how_deep_a_swinging_queue_has_lately_been` holds the third mend.

## What that attempt gave
It ended the bug. A route that changes for no watcher at all still pays until the sender's own probes show it, which is [5.1](5.1-lying-pays.md).

## State
**Fixed with [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md).** The second fix above [was taken back](../routes-taken-back.md#taken-back-again), since the changes that it came with failed three other tests.
A site whose route has left its anchor behind a late gateway now earns only what each sender's own probes show, so the depth of its queue no longer matters. `a_queue_that_swings_from_the_first_hides_no_shorter_route` passes.
A route that changes for a few senders and for no watcher still pays until a sender samples the queue while it is shallow, which is part of [5.1](5.1-lying-pays.md).

# The last microseconds of the head start

Figures are simulated, from a listed venue on `clean` under `host-only:without=queue-at-sender`, 200 s after a cold start. Each is from one run.

## The problem
At 4,000 nodes and 20,000 orders/s the head start was 490 to 501 us at p99, where the aim is 300 and the floor about 100. Nobody had traced it.
I printed each batch's two sides with its earliest reader, and each estimate of 85 senders.

| 4,000 nodes, seed 4242, with watchers | p50 | p99 |
|---|---|---|
| Head start | 241 us | 293 us |
| Late side | 103 | 123 |
| Early side | 137 | 184 |
| The same among honest members | 108 | 158 |
| Head start of busy senders | 232 | 271 |
| Of idle ones | 251 | 300 |
| Floor | 92 | 102 |

**So 200 us had gone before I changed anything.** The trial's watchers reported no lie of under 1 ms, and the finished ones do. That is the likely cause, and I did not run the two side by side.

## What was left
| Suspect | Found |
|---|---|
| The calendar, the link and the relays, which I had expected | Nothing. The late side is 103 us at 4,000 nodes and 100 at 600, at a tenth of the rate. One batch in the run was 769 us late |
| Lost copies | 1 us on average |
| Access links, which are never credited | 25 us on average |
| Estimates of honest members | From 72 us low to 79 high, at p1 and p99. A router takes 20 to 200 us to answer, an idle sender has two or three samples of it, and lengths are rounded down by up to 100 us |
| Colluders | One member read first in 2,808 batches, and the next in 437. It was `shorter-way-to-anchor` with a lie of 200 us, and was credited 94 us too much |

The last two had one cause. A cap counted only if it was over 200 us below the credit, so that a router's time to answer would cut nobody. That let a lie of 200 us through whole.
It also threw away the samples of the gateway and of the other anchors, which an idle sender has as many of. Every reply is a little late and none is early, so the least figure is also the truest.

## The mend
The tolerance is deleted. To try that cheaply, I gave 600 nodes the pace of probes that 4,000 have.

| 600 nodes at that pace, seed 1 | With the tolerance | Without |
|---|---|---|
| Head start, p50 and p99 | 214 and 269 us | 200 and 250 us |
| Of idle senders | 228 and 282 | 207 and 250 |

| Not built | Why |
|---|---|
| Let the gateway add what rounding has taken off a length | A member can slow its gateway, and would gain up to 100 us |
| More probes from idle senders | Busy senders have a hundred times as many, and were only 20 to 30 us better |

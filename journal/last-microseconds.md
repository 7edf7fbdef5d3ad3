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

## A mend that was taken back
Commit c8491134 deletes the tolerance. To try that cheaply, I gave 600 nodes the pace of probes that 4,000 have.

| 600 nodes at that pace, seed 1 | With the tolerance | Without |
|---|---|---|
| Head start, p50 and p99 | 214 and 269 us | 200 and 250 us |
| Of idle senders | 228 and 282 | 207 and 250 |

**It is not kept.** Among 40 nodes it raised the gain of `queue-behind-load:lie=900us` from 116 to 146 us on the seed that a test holds to 125. On two other seeds the gain fell, from 160 to 154 and from 220 to 218.
I guessed at noise from the queue that is taken off, and twice at a queue too faint to count. None of those mends moved the figure, so the cause is unknown, and a lie of 200 us still pays.

The figure for 4,000 nodes rests on its one seed. Three new ones (7101-7103, at b8fcbaf7) ran out of time before they measured. At about 190 s only 37, 31 and 96% of their nodes were ready,
where on seed 4242 at ba5074e5 all had been at 104 s. That was not traced.

| Not built | Why |
|---|---|
| Let the gateway add what rounding has taken off a length | A member can slow its gateway, and would gain up to 100 us |
| More probes from idle senders | Busy senders have a hundred times as many, and were only 20 to 30 us better |

## Ten minutes of churn
With 1,000 nodes at ba5074e5, on seed 1 of the job `churn`, 0.00054% of copies were over 1 ms early, where the aim is 0.005%. They were in 13 of 13,937 batches. Nothing was changed for it.

## A sender that has just become busy
On `noisy`, a neighbour's sudden queue won 1.7 ms on average from the busiest publisher. That node had begun to check every 40 ms only after the next check of its idle pace, 2.3 s after the last.
It now checks at once, and the figure for the best pair is 53 us. On one seed of three another pair still has 620 us.

The same test then showed honest neighbours 680 us late beside a steady queue. A check that its witness seconded counted in full wherever any queue was believed, so each stall probably deepened the margin.
It now does so only where the queue is believed to vary, and the test passes. Rare bursts on top of a steady queue are therefore missed, as they are with no queue.

# The tail of the hand-over is a queue at the core thread

## The problem
An ordinary node among 4,000 handed orders over in 2 to 6 ms at p99, against an aim of 500 us, and the busiest had gone from 2-4 ms to 6-9 ms. Nobody had traced either.
Figures are from `evencast bench node` on otherwise idle 32-core Zen 3 VMs, for 4 to 6 s a run. Variants mostly ran two at a time, on 16 cores each. Each list is every run of its kind, in order.

## The trace
`bench/stalls.py` lays the scheduler's trace beside each order that took over 500 us. I expected stalls: syncs, locks, or senders that take the core thread's processor. There were none.
The core thread was running for 95 to 99% of those waits, in both roles and in 44c44f3 too. The flow bursts to about 40,000 batches a second, which leaves 25 us for each, and each took over 30.

That explains the regression too. The core thread was 3 to 6% busier than in 44c44f3 (0.71 cores against 0.67, and 0.72 against 0.70 on the busiest node), and a full queue turns that into milliseconds:
4.8 against 3.7 ms in one pair. The profiler's own few percent took both to 11-15 ms. No one function had grown.

Throwaway timers in the loop gave microseconds for each batch, after the first change below:

| | Signature | Write to the subscriber | Open | Read | Take in | The rest |
|---|---|---|---|---|---|---|
| Between bursts | 25 | 20 | 10 | 6 | 3 | 8, and the waking |
| Behind by over 500 us | 11 (a third of them, and waiting for helpers) | 4 | 6 | 3 | 3 | 6 |

## What each change gained

| Step | Ordinary node, p99, ms | Cores |
|---|---|---|
| Before | 3.9, 2.4, 6.1; 3.9, 5.4, 6.0 | 0.89-0.97 |
| The core opens a copy once, and hands it to the driver unchecked. Relayed batches get helpers too | 2.6, 3.5, 4.3 | 0.96-1.00 |
| Helpers keep their signatures while the core opens the next group | 4.2, 3.4, 3.9 | 0.96-0.99 |
| The core wakes another helper whenever the backlog grows | 1.3, 1.5, 0.92 | 0.91-1.06 |
| A helper is kept off the core thread's processor (fef5c06) | 0.99, 0.92, 0.89 | 0.89-1.04 |

The first two steps gained nothing by themselves, and I nearly dropped them. A histogram of the helpers' waking showed why: one in four took over 300 us, and one in twenty over 1 ms. The likely cause is that Linux queued the
helper behind the thread that woke it. The core meanwhile counted it as awake, and woke no other. I did not try the last two steps without the first two.

Waking at a backlog of two gave 1.1 to 2.0 ms, for 0.1 cores more. Waking at five gave 0.76 to 1.0 ms. It is four, and the table has three.

Old (814029a) and new in turn, with the whole machine. The new build still woke at three and had the hand-written inversion:

| | Old | New |
|---|---|---|
| Ordinary: p90, us | 528, 622, 5,374* | 345, 475*, 337 |
| Ordinary: p99, ms | 2.7, 3.0, 22* | 0.87, 2.8*, 0.76 |
| Ordinary: cores | 0.95, 1.04, 1.06 | 1.02, 1.07, 1.01 |
| Busiest: p99, ms | 5.9, 3.3, 2.2* | 2.1, 0.96*, 2.7* |
| Busiest: added delay at p99, ms | 11.6, 11.1, 13.8* | 11.2, 10.6*, 10.7* |
| Busiest: cores | 7.9, 8.2, 8.2 | 8.0, 7.9, 8.3 |
| Even flow: p99, ms | 0.65, 0.68, 6.4* | 7.4, 19*, 15* |
| Even flow: cores | 1.18, 1.19, 1.26 | 1.44, 1.43, 1.42 |

\* The host kept the VM waiting for 3 to 57 s in that round, against under 1 s in the others. That does not explain the 7.4 ms, but a benchmark beside it stalled too. Three more runs of the even flow gave 386, 444 and 441 us, on 1.29 to 1.39 cores.
So the even flow now pays 0.15 to 0.25 cores for its helpers.

The code as it landed (61e18d5) was worse on another such VM: 1.6, 0.80 and 2.1 ms for the ordinary node, and 5.0, 2.4 and 2.1 ms for the busiest. Six more runs of the ordinary node gave 0.97 to 1.75 ms.
The thread is still nearly full in a burst, so a slightly slower machine shows. The busiest node's core thread also spends about 3 us a batch on its own orders and their acknowledgements.

## Cores: the aim of 0.5 is out of reach here
The node wakes about 7,000 times a second. A bare loop that waits and reads one datagram takes 20 us each time, and the write that wakes the subscriber another 20. That is 0.28 cores. Signatures add 0.22, and the node's own
copies, relaying and log 0.27. So this design's floor on Zen 3 is near 0.8 cores. On a Zen 5 the old build took 0.66.

| Second design | What it gave | Verdict |
|---|---|---|
| Rest for 200 us between turns, so that datagrams come in groups | 0.95-1.01 cores against 0.96-1.00, and a median of 340 us against 200 | Not taken. A timer wakes the thread as dearly as a packet |
| Huge pages for the heap | 0.91, 0.91, 0.94 cores, for 45 MiB more. Small daemons doubled in size | Not taken |
| mimalloc | 0.86, 0.96, 0.97 cores, for 33 MiB more | Not taken |
| `epoll` in place of `ppoll` | About 3 us of 23 for each waking, in a bare loop. It is lost in a node's noise | Kept |
| Helpers that fall back to the old threshold under a steady load | The even flow took 1.29-1.33 cores against 1.29-1.39, at 580-675 us against 390-440 | Not taken |
| The hand-written inversion | In six pairs, 0.89-1.02 cores with it and 0.93-1.01 without | Removed (61e18d5) |

The AVX-512 lanes stay, since they [showed](speed.md) in cores and memory. A relayed batch's signature is still checked after its key. The last hop's sealed shards cannot be hashed sooner, and helpers now take those checks too.
Receiving was not split by publisher. In a burst about 20 us a batch is left on the one thread, so that is the way to 500 us.

## A small venue
A lab daemon at 200 orders/s uses 54 ms a second, and five times gossipsub's figure would allow 29. The core thread has three quarters of it, the log's 40 syncs a seventh, and the sender the rest. The profile is flat: waking is 15%, and
no other function has over 3%. The daemon gets 710 datagrams a second, so at the bare loop's cost waking alone could take 14 ms. Only a protocol with fewer digests, acknowledgements and second copies would reach the aim.

Three venues of 32 daemons side by side, twice, gave these orders for each core-second:

| Before | The new receive path | The same, with thin link-time optimisation and one code unit |
|---|---|---|
| 3,055, 3,200 | 2,990, 3,248 | 3,143, 3,399 |

Those 5% cost half as much again in build time, and I left them.

With 128 daemons at 1,000 orders/s nothing changed either. These are b342be3 and 61e18d5 in turn, at p99 in ms, and no delivery was missing:

| | Old | New |
|---|---|---|
| Head start | 6.8, 12.2, 2.5 | 16.9, 4.4, 2.4 |
| Added delay | 31, 33, 21 | 82, 26, 25 |
| Hand-over | 15, 14, 15 | 34, 15, 14 |
| Orders for each core-second | 8,431, 8,404, 8,510 | 8,515, 8,432, 8,637 |
| Seconds that the host kept the VM waiting | 23, 23, 5 | 70, 16, 2 |

The head start follows the host's waiting. The daemons use 15 cores on average and the flow bursts to five times its rate, so 32 cores cannot meet those aims at this cost for each order.

## Hostile members
The aim is that 15% of the members make hand-over at most 20% longer. Their 5,200 datagrams a second add 0.15 to 0.18 cores to a thread that is two thirds full. For each honest batch that is 6 us of serving history, 4 us of sending answers and 4 us of opening.
No one request stalls the thread.

| | Median, idle and attacked, us | p99, idle and attacked, ms |
|---|---|---|
| Old | 189-208, 215-275 | 3.8-6.8, 6.0-10 |
| As landed, six pairs | 180-214, 212-289 | 0.97-1.8, 2.2-4.5 |
| As landed, three pairs on another VM | 190-207, 214-356 | 1.2-1.8, 3.1-7.5 |
| Beside those: history at a quarter of its pace, in slices a quarter the size | 200-223, 198-313 | 1.7-3.9, 1.6-8.9 |
| Every answer through the courier, one pair | 186, 203 (204 without). An answer to a fetch took 234 us, not 163 | |

Two of the three runs in the disturbed rounds above gave 22 and 35 ms under attack. The attacked node is quicker than it was, but the idle one gained more, so the aim is missed: in the six pairs the median was 8 to 61% longer, and p99 two to four times as long.
Neither second design helped, since the cost is spread over every kind of request. Control traffic would need a socket and a thread of its own.

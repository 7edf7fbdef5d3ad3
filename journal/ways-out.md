# A way out of a queued uplink

Figures are simulated, on `clean` with every site listed, unless they say otherwise.

## The problem
A colluder behind a publisher's router pulses a queue in their uplink. A burst takes up to 150 ms to leave, so some of its copies wait and others do not.
[A margin](own-uplink.md) can set the neighbours back, but cannot tell which copies will meet the queue.

The table of gains called this harmless, for two reasons. It left out every copy that met a queue, and it took each pulse for a new change, whose first
second is excused. Among 40 nodes under `flicker-out`, the figures that it used were a gain of -107 us and a head start of 261 us at p99. The head start of all orders was 10.4 ms.
Now only a link's first queue is excused, and only a member's wait on its own way in is set apart. The attack tests keep their old bounds on unqueued copies.
Over all copies they have the same bounds, and the queue's depth more for the five forms that change an outward queue.

## Who times the copies instead
| Option | Catch |
|---|---|
| Every publisher that shares a link always borrows | It needs no detection. But every order pays the longer way below, and a threshold lets lying gain where shares land far apart. Not built |
| Lenders must have posts, as before | Three fleets at least, to mend a fault of one link |
| **A lender sends shares from its own host, and stands by until the borrower sees a queue** | Built, in c61e4cb7 |

Lenders with no posts have an advantage that I had not expected. One lender's clock error moves its share at every peer alike, so it hardly enters the head start.

## Seeing the queue within a second
A quiet sender checks its uplink once a second at most, since routers have a budget, and two orders in five come from quiet senders.

| Option | Catch |
|---|---|
| Check the router more often | It grows with the crowd behind the router |
| Ping random peers | Colluders can be most of a small panel, and force or prevent the switch |
| Ping the lenders in turn, and believe a rise at most of them | Written, and replaced before it ran. A stall between the stamp and the send looks like a queue, so it could believe only 2 ms, and the attack also uses 0.6 and 1.5 |
| **Ping all lenders at once, eight times a second, with the kernel's stamp. A queue is a delay that most of one volley share** | Built. One sight is enough. Each lender answers eight datagrams a second for each borrower, which was not measured on a real lender at size |

On `internet`, one batch in six went through the lenders with no attack. I took that for jitter, and made the threshold follow the spread within volleys. The test's count did not move.
The cause was the estimator, which reports swings of 500 to 700 us as it starts, and takes a slow router for a standing queue. Its word now counts from 1 ms, and a standing queue only while
it holds a neighbour back. The threshold still follows the spread, since real jitter is larger than the model's 20 us, but no run has shown that it is needed.

## What it does
These are 1,000 nodes at 2,000 orders/s for 8 s, with stalls, on seeds 45101 to 45103, at 4ed05b49. The figure is `settled_head_start_us`, which begins a second after the queue and leaves out only peers with a queue on their way in.

| Under `queue-at-sender` | Head start, p99 | Added delay, p99 |
|---|---|---|
| `flicker-out`, no lenders | 10.2 ms on each seed | 22 to 31 ms |
| `flicker-out`, five lenders drawn by lot | 288, 283 and 333 us | 96, 154 and 58 ms |
| The worst of the 13 forms, with those five | 292, 292 and 339 us | 129, 195 and 70 ms |
| `flicker-out`, one of the five a traitor | 291, 283 and 416 us | 96, 154 and 58 ms |
| `flicker-out`, each publisher taking the nearest five of 60 | 318, 321 and 316 us | 32, 24 and 20 ms |

**With five lenders for the world these figures do not count**, since the added delay is far over its limit. An order must reach the lenders and then their farthest peer, so only near lenders can mend that.
No copy was missing. Four of the 48 runs refused up to seven orders, which I did not trace.

## Owners of posts
The guess was that an owner goes on timing copies itself. With 60 posts it had in fact left every peer to them, and its orders were still 10 ms apart. There were two causes.

| Cause | Head start at p99 after its mend, among 40 nodes |
|---|---|
| A detour through a sibling had been timed between pulses, and so seemed quicker. The queue was then left out of its lead | 9.9 ms |
| A post booked batches as they came, and none before the last one's instant. A batch that was overtaken was late by the difference | Under 1 ms |

The first was found by reading, and its part was not measured alone. The model's queue reorders packets when it empties, which a real one does not, but real routes can.

I also tried handing every peer to the posts of a sparse fleet, however far. The search never times such legs, so nothing moved. Had it worked, a peer beside the owner would have been served from
another continent, and asymmetry costs more than the pulse. So such an owner keeps those peers, and is `degraded`. It cannot borrow instead, since its audience holds only the peers that it serves itself.

## Near lenders
Five lenders cannot be near everyone. So the roster now names up to 256, and each publisher takes five. These are the detours through the fourth of them, beyond the venue's longest delay, on true delays for 1,000 `clean` members, seed 5001.

| Lenders | The nearest five | The five with the least detour |
|---|---|---|
| 30 by lot: a publisher in Melbourne, Tokyo, Marseille | 58, 17, 5 ms | The same |
| 100 by lot | 48, -3, 3 ms | The same |

On `routed` the second rule saves 6 to 11 ms at p90, among 60. But it needs each lender's word on its own farthest peer, and three traitors would have every publisher choose them. A round trip cannot be made shorter, so the nearest win.

My first test drew 40 lenders by lot among 100 nodes, and failed with 65 ms. No choice could have passed, since its second busiest publisher had no four lenders with a detour under 54 ms. Lenders have to be placed, as posts are.
The test network now puts them in fives, in the cities nearest to the flow.

With 60 such lenders, 1,000 nodes under `flicker-out` had a settled head start of 310, 300 and 290 us at p99, and added 22, 24 and 18 ms. That was at 22794e89, for 4 s, on seeds 5001 to 5003.
On seed 5101, `creeping-queue-out`, `queue-that-turns` and `quick-pulses-out` gave 300, 310 and 300 us, and added 15, **40 and 41 ms**. The last two hold 30 ms on the way out, which every body must cross, so they do not count.
Without the queue each added 15 ms. The other nine forms have no figure at this size.

## When lenders are worse than none
On true `routed` delays, five near lenders with no posts left a head start of 32 to 54 ms, where the publisher alone left 40 to 53. One traitor among them won its friends 6 to 12 ms, and they were then worse than none for 33 to 46% of publishers.

| How a node could know | Catch |
|---|---|
| Ask peers how far apart their shares landed | At the median peer the three closest land within 0.2 ms. The first and the last are 2 to 4 ms apart, but one traitor can feign that |
| Refuse lenders whose detour is over the limit | It trades the readers' fairness for the publisher's delay. Not built |
| **Its polls prove a spread of over twice the queue's depth** | Built. It needs members that run chrony. The factor was not tuned, and the rule has run only on the line of six nodes |

An owner compares fleets instead. Each lender says how many peers its fleet misses, and the owner borrows only if its own misses more.

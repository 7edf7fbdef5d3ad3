# What the fixes of 0.3.0 cost on the path of an order

## The problem
Several fixes add work to that path. Acknowledgements carry an age and a gap, words and checkpoints are larger, a node keeps its own batches until they are confirmed, each order from a library has its terms,
and the sender counts unbooked batches against its link. They were timed together, and not one by one.

## The method
`evencast bench node --role ordinary,busiest --seconds 6`, on release builds of 6bcc127 (before) and 2a739b9 (after), four times each in turn, on an otherwise idle machine with 32 cores of AMD EPYC.
That is one real daemon among 4,000 members at 20,000 orders a second. Each cell has the four runs in order. No run refused, lost or altered an order.

| Ordinary node | Before | After |
|---|---|---|
| Hand-over, p50, us | 170, 185, 205, 201 | 200, 199, 170, 196 |
| Hand-over, p99, us | 941, 891, 1,049, 825 | 886, 1,226, 951, 744 |
| Added delay, p99, ms | 4.1, 6.2, 4.0, 5.5 | 4.2, 7.0, 4.0, 4.4 |
| Cores | 0.92, 0.99, 1.05, 1.02 | 1.04, 1.06, 0.94, 1.04 |
| Memory, MiB | 115 | 119 |

| Busiest node | Before | After |
|---|---|---|
| Hand-over, p50, us | 186, 209, 218, 214 | 225, 248, 217, 216 |
| Hand-over, p99, us | 845, 1,154, 1,618, 1,625 | 2,171, 3,732, 1,308, 1,330 |
| Departure error, p99, us | 402, 411, 374, 418 | 452, 800, 392, 390 |
| Added delay, p99, ms | 11.1, 11.3, 10.9, 11.7 | 10.2, 13.0, 12.0, 10.9 |
| Cores | 7.67, 8.33, 8.09, 8.26 | 8.21, 8.58, 8.17, 8.12 |
| Memory, MiB | 142, 144, 143, 144 | 146, 148, 145, 145 |

Later fixes moved holds to a clock that no time daemon slews. Three more rounds compared 6bcc127 with bb00b45, which has them.

| | Before | After |
|---|---|---|
| Ordinary: hand-over, p99, us | 1,078, 660, 1,080 | 924, 984, 1,000 |
| Ordinary: added delay, p50, ms | 2.61, 2.54, 2.72 | 2.97, 2.82, 2.98 |
| Busiest: hand-over, p99, us | 1,936, 1,488, 2,363 | 970, 3,996, 1,714 |
| Busiest: departure error, p99, us | 359, 409, 405 | 359, 711, 270 |
| Busiest: cores | 7.92, 7.84, 8.12 | 7.89, 8.70, 8.26 |

## What it shows
A node takes 2 to 4 MiB more. The busiest node's hand-over was worse in two runs of four, at 2.2 and 3.7 ms at p99 against at most 1.6 before. In the worst, the machine's cores waited 2.9 s for their host, but in the other they did not, so a cost there is not ruled out.
It was worse in one of the three later runs too, at 4.0 ms.
In those, an ordinary node's own orders waited about 0.3 ms longer at the median. Everything else lies within the spread of the runs.

The benchmark uses the Rust client. Python's `submit` now hands each order to the publisher's thread, so that no signal can tear it. That took its median from about 50 us to 150, and one thread's burst from over 50,000 orders a second to 11,000, on a busy machine.

## The second set of fixes
These put the witnesses' print in each acknowledgement, and have the first sending thread [watch its sockets](learning-the-link.md). Four rounds by the same method compared 66cc63e with 4af28f9. No run refused, lost or altered an order.

| | Before | After |
|---|---|---|
| Ordinary: hand-over, p99, us | 795, 746, 846, 707 | 953, 708, 796, 1,249 |
| Ordinary: added delay, worst of 32, ms | 5.0, 4.2, 5.0, 3.8 | 5.3, 7.3, 6.5, 7.2 |
| Busiest: hand-over, p99, us | 1,030, 1,288, 1,037, 1,281 | 2,103, 3,948, 1,952, 1,034 |
| Busiest: departure error, p99, us | 279, 255, 364, 305 | 505, 477, 468, 355 |
| Busiest: cores | 7.96, 7.95, 7.97, 8.09 | 7.98, 8.55, 8.13, 8.06 |

The busiest node's departure error at p99 rose by about 150 us, and its hand-over was worse in three runs of four. In the worst, the cores waited 1.9 s for their host. The slowest of an ordinary node's own orders was slower in every pair.
Which change costs this was not traced. Fixes that came after 4af28f9 were not timed.

## The third set of fixes
These name the instant for a batch's first copies, count late peers, look for letters among datagrams, and put a ceiling on numbers. Four rounds by the same method compared d957075 with 7523168. No run refused, lost or altered an order.

| | Before | After |
|---|---|---|
| Ordinary: hand-over, p99, us | 903, 943, 1,034, 938 | 864, 931, 3,371, 802 |
| Ordinary: memory, MiB | 120 | 123 |
| Busiest: hand-over, p99, us | 1,761, 1,291, 1,920, 1,438 | 1,626, 1,227, 4,477, 1,258 |
| Busiest: departure error, p99, us | 553, 481, 472, 606 | 552, 458, 576, 519 |
| Busiest: head start from the sender, p99, us | 311, 309, 333, 417 | 422, 373, 387, 415 |
| Busiest: added delay, p99, ms | 10.6, 10.4, 11.4, 11.6 | 11.2, 15.7, 12.8, 11.0 |
| Busiest: cores | 8.16, 8.10, 8.62, 8.72 | 8.01, 8.33, 8.55, 8.46 |

A node takes 3 MiB more. Hand-over was much worse in the third run, in which the cores waited 2.4 s for their host. The busiest node's head start and added delay at p99 were each worse in three pairs of four, which was not traced.
Fixes that came after 7523168 were not timed.

## The fourth set of fixes
These read a clock for each order with a deadline, look up noted gaps for each batch, and hold own subscribers for a grown uplink. Four rounds by the same method compared 8dbe794 with a44a30d, which has the last fix. No run refused, lost or altered an order.

| | Before | After |
|---|---|---|
| Ordinary: hand-over, p99, us | 1,101, 1,130, 898, 791 | 1,711, 846, 1,379, 1,690 |
| Busiest: hand-over, p99, us | 3,367, 1,181, 1,600, 6,943 | 5,386, 3,381, 1,569, 4,510 |
| Busiest: departure error, p99, us | 502, 365, 539, 758 | 446, 687, 443, 412 |
| Busiest: head start from the sender, p99, us | 340, 290, 315, 375 | 369, 436, 310, 352 |
| Busiest: added delay, p99, ms | 11.4, 11.3, 10.8, 12.2 | 11.8, 12.1, 11.6, 12.0 |
| Busiest: cores | 8.72, 8.09, 8.07, 8.41 | 8.31, 8.44, 8.38, 8.40 |

An ordinary node's hand-over at p99 was worse in three pairs of four, by 0.5 to 0.9 ms, while its median stayed near 200 us. The busiest node's added delay was worse in three pairs too. Neither was traced.
The benchmark does not time the table of ids that a node consults for 160 s after a restart.

## On real routers
`evencast routers run --seed 9401-9432 --members 8 --facts listed,none --busy`, once with the estimator of d957075 and once with that of 37cdecd. Nothing had been tuned to those seeds. Other work kept the machine's load at 40 to 160 on 32 cores, and the rig never fell behind.

| Of 32 venues | Listed, before | Listed, after | Open, before | Open, after |
|---|---|---|---|---|
| Fair | 30 | 31 | 14 | 13 |
| A liar gains | 0 | 0 | 8 | 2 |
| An honest member is early | 0 | 0 | 7 | 1 |
| An honest member is late | 2 | 1 | 13 | 19 |

The two gains that are left were there before: 6.4 ms on seed 9420, and 4.7 ms on 9432. **The early read is new:** 1.1 ms on seed 9417, which is probably [the judge's doing](#the-early-read-on-seed-9417). Three open venues that were fair now have a member 3 to 14 ms late.

The two columns were not judged quite alike. An order's instant is now that of its first copies, so a sender's false margin counts as its neighbours being late, where it counted as the others being early. That probably explains seeds 9421, 9423 and 9424, and so one of the gains and three of the early reads that are gone.
The fix of 5.2 was undone after 37cdecd, and the judge was reworked. Venues of 20 members were run only before, and the rig fell behind in 30 of those 64.

### The early read on seed 9417
It showed again in 1 of 3 runs of 8dbe794 with `--busy`, at 1.3 ms, and not in one run without. The way from that sender has two long hauls, each with a slower cable beside it, by 2.27 and 2.77 ms.
Replies come back by both slower cables, which uses up all that the judge allows for asymmetry. An open sender also credits the branch that a peer's own orders take, and the second cable adds 1.39 ms to that.
`--busy` judges by the credit against the quickest way, and so counts that right credit as early. Less the 0.33 ms that the member is due, it makes the 1.1 ms that was first seen.

The other 0.27 ms of the repeat was noise that passed for a branch, which is [now timed again](bugs/25.3-restart-under-a-bursty-queue.md). Without `--busy`, members that were credited one or both slower cables read no earlier than their due.
Which cable the orders took in the failing run was not recorded, so this is an inference from the figures. The judge is unchanged.

### Sixty-six more seeds
`evencast routers run --seed 9501-9566 --members 8 --facts listed,none --busy --patience 60`, on an otherwise idle machine with 32 cores, once on 8dbe794 and once on a first form of 48c3693. Nothing had been tuned to those seeds, and the rig never fell behind.

| Of 66 venues | Listed, before | Listed, after | Open, before | Open, after |
|---|---|---|---|---|
| Fair | 62 | 61 | 17 | 15 |
| A liar gains | 0 | 1 | 2 | 2 |
| An honest member is early | 2 | 2 | 0 | 0 |
| An honest member is late | 3 | 3 | 25 | 29 |

In the other open venues some node never said `fair`, and in several of those nobody published, so no gain could show. The early reads are the same before and after: 1.6 ms on seed 9523, and 1.0 ms on 9551.

Two gains looked new, both on seed 9537: 1.7 ms listed, and 0.6 ms open. They are not. In further runs on a busy machine, 8dbe794 gave the same 1.7 ms in 2 runs of 4 and the same 0.6 ms in 1 of 6, and a44a30d gave them in 1 of 3 and 2 of 6.
Five more listed runs did not end within their time limit. The liar there holds a queue, rents hops and floods the router above, and why that pays at times was not traced. The other gains were 6.3 ms on seed 9531 in both, and 4.5 ms on 9564 only before.

The estimator changed in three more ways after that form: a neighbour's own copies no longer show a queue's direction, a silent check makes a node `degraded` less often, and the hop stands in for a dead anchor differently. A run of a44a30d on 22 of these seeds was cut off by its time limit, and gave no result.

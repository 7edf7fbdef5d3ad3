# Overload with the tape

## The problem
Nobody had measured overload since the tape replaced the witnesses. The target is that 28 real daemons at three quarters of their capacity have 99% of orders timely again within 5 s of each of six troubles.

Real figures here are from `bench/overload.py`: 28 daemons, all of them clerks, on four cores of a Zen 5 VM, with two more for the lab. The VM's other cores had a load of 50 to 150, and the speed of these moved with it.

**There are two capacities, and they are far apart.**

| Definition | Orders/s, at 891fc32b |
|---|---|
| The old one: under 5% refused, and a median hand-over under 50 ms | About 6,000, from one ramp on three cores. Only 60% were timely there |
| The new one: 99% timely, and the tape within 2 s | 437, from one search. Later runs were given 400 |

The new one is a far lighter load. I chose it because a venue that is not 99% timely before a trouble cannot be so again after it, and because the tape stood still at every rate from about 900. The tape's own votes take most of the four cores.

At 891fc32b orders already recovered from all six troubles, with 99.98% or more timely on seed 1. **The tape did not.** At twice the capacity it made no block for 17 s, and no order was refused. Five seconds after a spike it was 5 s behind, and after a partition 10 s.

## Two causes
**A missed view made the next one harder.** Every clerk sent a new leader up to 160 reports, and sent them again whenever it asked, every 150 ms. The leader checked each again, and proposed 40 blocks at once. That could not reach 27 clerks before the timeout, so the next leader inherited more.
Forty daemons on twelve machines showed the same cascade, with 17, 42 and then 60 MB for each new leader.

**Nothing refused orders for the tape's sake.** A clerk runs at a lower priority than the core thread. At 1,500 orders/s the clerks got 0.6 cores where they had used 1.5, while batches waited 3 ms, which is far below the 15 ms at which rations begin.

## The clerks
The clerks' test network had no cost for work, so it could not show this. It now charges for each signature, input and output. Simulated, on one seed: 19 clerks are far slower for 4 s. These are the seconds until the tape is under 1 s behind again. Commit 4f30f90f has the switches.

| A signature takes | 200 us | 350 us | 500 us |
|---|---|---|---|
| As it was | 2 | 9 | Never: no block in 16 s |
| Pages of 24 reports, not repeated within a second, and no second check | 6 | Over 16 | Over 16 |
| Proposals that start at three blocks and grow | 3 | 4 | Never |
| **Both** | 2 | 5 | 11 |
| **Both, and a slow peer gets only three notes again** | 2 | 5 | 12 |
| Both, with longer timers on the link and a threefold allowance for late leaders | 3 | 5 | 7 |

Neither of the first two works alone. The change to the link gained nothing that this shows. It stayed because it sends less, and because the real runs had it. The last row would have let a hostile leader dawdle, and was dropped.

Small proposals broke three things.

- **Honest leaders were deposed**, since only a proposal of 40 blocks was excused for being old. A leader that inherits a backlog may now lose 1.5 s, and must then gain a quarter of the time that passes. Without those 1.5 s the slowest case above ended 12 s behind. A hostile leader can therefore prolong a backlog that it finds.
- **Four clerks with syncs of 450 ms fell behind.** A small committee now sends more at once, so that four clerks have about the old page.
- **5% of the orders were marked late after a lost quorum**, against 0.1%. Clerks that were away cover the backlog with one empty report each, and made a quorum before the others' next page came. The leader now waits up to 200 ms for it.

| Simulated, `sim tape --scenario quorum-returns`, seeds 4811 and 4812 | Live again after | Orders marked late, of about 420,000 |
|---|---|---|
| 891fc32b | 6.1, 5.0 s | 473, 0 |
| Small pages and proposals | 4.2, 2.7 s | 21,946, 14,819 |
| With that wait | 3.5, 3.7 s | 366, 1,139 |

The later rows also have other people's changes to the clerks.

## The door
Real, one run each: about 1,500 orders/s for 8 or 9 s, and then about 300.

| | The tape's lag at the spike's end | About 8 s later |
|---|---|---|
| As it was | 10 s | 9 s |
| Leaders pause, and timers stretch, by how long the clerk's inputs wait (05549bf8), in two settings | 8, 10 s | 10, 12 s |
| The changes to the clerks | 11 s | 7 s |
| Those, with the dropped timers, and a batch's wait counts 6 times while the tape is behind | 8 s | 3 s |
| The same, with 30 times | 1.0 s | 0.8 s |
| **30 times, without the dropped timers** | 2.2 s | 1.0 s |

In the last two rows hardly any order was refused. The ration made publishers batch, and 98% of the spike was timely.

**That rule then failed the target that the old build had met.** After a partition the tape is behind at its usual flow. The ration cut that flow again and again for little gain, and only 92.8% were timely 5 to 9 s later. After a spike it was 98.5%, and then 94.1%.
The weight now applies only while the flow is 30% above one that the tape has kept up with, and from a lag of 2.5 s in place of 1.5. Both runs then gave 99.98% or more. The two changes were not tried apart.

In a large venue the clerks are too few among a publisher's assessors. So over a third of the clerks can set a ration too, but only while the publisher's own confirmations are late. Only unit tests cover that path.

## Wrong guesses
- **That a starved clerk has a long queue.** I built a measure of it, and paced leaders by it. The usual clerk's inputs waited 2 to 9 ms while the tape stood still, since only the two leaders were swamped.
- **That the miss would be in timeliness**, as it was with witnesses. The old benchmark would have passed, because it never looked at the tape.

## The refusals at capacity (6.4)
I tried sending no second copies while a node gives out rations. Simulated, 1 of 25 seeds then refused 1% or more at the capacity, against the 11 on record, and the worst refused 1.5%. But busy publishers that batch were 88.8% timely, where their test wants 95%.
It was taken out, so the bug and its expected failure stay. The real runs with a weight in the table above had it on.

## The result
891fc32b and the build that landed as 032d912a ran in turn at 300 orders/s, on seeds 6501 to 6503, which nothing was tuned to. No copy was missing in any run. The capacity was not searched again, and the machine was quieter at times, so 300 may be under three quarters of it.

| | Old | New |
|---|---|---|
| Timely 5 to 9 s after a spike, and after a partition | 100% in all six | 100% in all six |
| The least 9 to 13 s after | 100% | 99.6% |
| The tape's lag 5 s after a spike, s | 0.5, 3.0, 3.3 | 1.4, 0.9, 0.7 |
| The same 12 s after | 1.1, 1.1, 0.7 | 1.2, 0.5, **3.1** |
| The tape's lag 5 s after a partition, s | 1.8, 0.5, 0.6 | 0.9, 0.6, 1.7 |
| The same 12 s after | 0.7, 0.7, 1.9 | 0.9, 0.5, 0.9 |

So at this load the gain is small, and after a partition none shows. The 3.1 s was not traced. The other cases ran once on each build, the old on seed 1 and the new on seed 6501, but for twice the capacity, which had seed 1 in both. The old build's loads were 9% higher.

| | Old | New |
|---|---|---|
| Timely 5 to 9 s after a pause, and after the death of the busiest, the leader and a quarter | 99.98% or more | 99.99% or more |
| The tape's lag after 17 s at twice the capacity | 17.4 s | 1.9 s |
| The median order's age then, and the share refused | 17 ms, none | 54 ms, 0.3% |
| Ten times the capacity from the first order: age at p99 | 241 ms | 134 ms |
| The tape's lag 5 s after that | 7.9 s | 1.0 s |
| Honest orders refused beside slow members, and beside stuffers | 0, 0 | 0, 0 |

**At three quarters of the old capacity the target is missed.** These are single runs of the new build at 4,500 orders/s, on a machine that had become busy again. The venue was not 99% timely before the trouble either.

| | Timely before | 5 to 9 s after | 9 to 13 s after | The tape's lag 12 s after |
|---|---|---|---|---|
| Spike | 96.9% | 97.7% | 94.8% | 8.8 s |
| A quarter die | 68.2% | 99.4% | 98.8% | 7.3 s |
| Partition | 94.0% | 97.2% | 73.7% | 16.6 s |
| Pause | 92.7% | 35.8% | 43.3% | 1.1 s |
| Spike, on the old build | 91.5% | 94.1% | 93.7% | 17.1 s |

## What is left
- On a busy machine, the tape was still 4.7 s behind 5 s after a partition.
- A tape that is short of bandwidth, on hosts with idle cores, begins no ration. 256 daemons on many machines showed that at 20,000 batches a second, where the tape ran at 13% of real time.
- A rationed venue sends no notices, so the tape marks its orders `late`. That now begins at a lower flow than before.
- 55.10 is the replica's window, and shares no cause with these.

# 2.16 Overload fed itself (open, no test in CI)

**Found by** the project's own runs of 512 and 4,000 daemons, and narrowed down by a model that tested overload.

**How it showed.** After a spike or a pause, a busy venue did not recover while orders flowed.

**Cause.** Nodes answered slowness with more traffic, and nothing refused the excess of orders.

**Fix.** Witnesses ration publishers, and a node that is behind does less. [Overload](../overload.md) has the design and its figures.

**Cost.** Orders are refused as `overloaded` while it lasts.

**Tests.** `testbed/sim/tests/overload.rs` plays a spike, a pause, a partition and twice the capacity.

**The tester's cases, run again.** Two were played in the simulator, once each, and neither lost an order.

| Case | Result |
|---|---|
| 516 nodes, 45% of them 20 times slower, and three times the load for 3 s | 39% of the spike was refused. In the next 5 s 96% of the orders were timely, and then all. The tester's patch gave the other nodes slower cores too, which the simulator's options cannot |
| 300 nodes that burst together from 10,000 to 150,000 orders/s for 0.6 s | 1% was refused, and 99% were timely in the next second. During the burst the head start was 391 ms at p99, since copies were lost and repaired |

The simulator was also given starts on slow cores, with estimates by ping. As it is, 256 nodes whose cores are 40 times slower are still cut off after 20 s, and the one that was traced had opened no session. That is the simulator's own fault:
it fires a due timer before it reads a queued datagram, so a node that is busy sending hellos reads none. A daemon reads first. These are single simulated runs with a trial change, which is not kept, that reads up to 64 datagrams between timers:

| Case | Result |
|---|---|
| A cold start of 256 nodes, 40 times slower | All were fair after 4.4 s |
| A cold start of 560 nodes, 70 times slower, as if on eight cores | All were fair after 11.1 s, and no order was refused |
| 512 nodes, 40 times slower, at 300 orders/s and then five times that for 4 s | 20% of the spike was refused. In the next 5 s 98.5% of the orders were timely, and then all |

**The tester's cases on real daemons.** Fifty daemons share one core of an otherwise idle machine. `no_recovery` gives them five times their load for 4 s, or pauses them, and `goodput` offers twice their capacity.

| Build, and orders a second that were taken for its capacity | After the spike | After the pause | At twice that capacity |
|---|---|---|---|
| 44c44f3, 138 to 241 by the script's search, three runs | Over 4 s behind at the end in two runs | Recovered in two runs | The median order was 1.8 to 2.5 s old. Failed in all three |
| a44a30d, given as 210 | Never behind | Recovered within 4 s | 25 ms old, but 118 orders a second were shown against 134, which is under the script's 90%. Failed |
| a44a30d, given as 330 | Never behind | Recovered within 4 s | 31 ms old, and 181 shown against 126. Passed |
| 8dbe794, 2,987 by the script's search, three runs | Recovered in two runs | Recovered in two runs, after 12 to 16 s | 4.7 to 8.8 s old. Failed in all three |

The search takes a venue for sound while its median order is young. Rations now keep that so at any load, so the search runs to its top, and the last row is a venue that is offered over ten times what it shows, from its first order.
It fell seconds behind before rations held. In the third run, in which the cores waited 15 s for their host, it was still 22 to 30 s behind at the end. That is open, and no fix was tried.

At a capacity of 210 the venue showed about 135 of the 178 orders a second that it was offered, before any spike, where 44c44f3 showed 167 to 174. So rations cost such a venue about a quarter of its orders near its limit.

**What is not shown.** The runs that first showed it have not been repeated with the present rules: 4,000 daemons on too few machines, a start of 560 daemons on eight cores, and a restart of 512.
The causes of the last two were never found. They need many quiet machines, so no test plays them, and they may still fail.

**The start of 560 daemons on eight cores was run again, and still fails.** With `lab run --nodes 560 --colluders 0 --estimator direct-ping --relaxed`, no node was ready after 85 s, and the one that was shown could not reach enough of the venue. The cores were full before the lab had started two thirds of the daemons, which took it over 14 s.

| Threads, in cores, about 30 s after the start | Before [the tape's thread slept more](../a-members-tape.md#sleeping) | After |
|---|---|---|
| Core | 4.4 | 5.9 |
| The tape's, and their wake-ups a second | 2.2 and 53,000 | 1.3 and 24,000 |
| Each daemon's main thread, and the lab's beside it | 0.8 | 0.8 |

So each daemon has 0.014 cores, and a third of that went on threads that had nothing to do. An idle member took 0.03 cores in `bench venue`, so this venue needs about twice these cores merely to stand still. That explains today's failure, but not that of 0.2.0, which had no tape. What the core threads spent their time on was not profiled, so a storm of retries is not ruled out. A listed venue of 560 on 32 cores did not finish within 130 s either, and was not traced. Nor was the restart of 512.

**With the tape.** `bench/overload.py --cases swamp` offers 28 daemons ten times their capacity from their first order. [That capacity is defined more strictly](../starved-tape.md), so the load is lighter than the tester's. The simulator's 30 slow hosts, at ten times theirs, were up to 3.6 s behind
in the first 5 s and 0.23 s in the next, on six seeds. The tester's fifty daemons [no longer fit one core](68.3-fifty-daemons-no-longer-fit-one-core.md), so that case stays open.

## Bursts among 4,000

One simulated run of 4,000 nodes, with bursts and the death of the busiest, once had a head start of 817 ms at p99. I found no record of its seed or options. `--scenario bursts-and-faults --estimator direct-ping --colluders 0` on seed 9601 gave 201 us at p99 over 60,666 orders, and no copy was missing.
Only the 0.3 s after the burst from all stood out, with 64 ms. Nodes were then 113 ms behind at p99, and repairs took 292 ms at p99 over the run. That fits [lost copies that are repaired through backlogs](../bursts.md#what-is-left), but does not prove that the 817 ms had that cause.

That cause [has since been mended](../chains-in-a-burst.md), and a ration now ends with a burst.

## State

[The old workload](../the-old-workload.md) was run again on real daemons.

- The tape's lag is now bounded, and running nodes left no order unknown, also at ten times the capacity from the first order. [The door](75.9-a-tape-that-is-behind-refuses-nothing.md) fixed that.
- Fewer than 99% of orders are timely after a fault at that load. Four changes were built and run, and none mended it.
- A node that is no clerk refused nothing while no block came, since it could not tell starved clerks from a lost quorum. That is fixed. A starved clerk now says so in answer to each claim of reach, which comes every 4 s, and the door goes by the word of a third of them. It costs no datagram while the tape keeps up. `a_member_learns_from_a_third_of_the_clerks_that_they_starve_but_not_of_a_lost_quorum` in `crates/node` shows the word, and `a_member_refuses_orders_while_starved_clerks_make_no_block` in `crates/proto` the door. It was not played on daemons.

`at_its_capacity_it_recovers_within_ten_seconds_of_a_pause` in `testbed/sim` showed the second point. It passes now that a node sends [fewer digests and rations](../fewer-datagrams.md), although the capacity has risen from 160 to 190 orders a second. The old workload has not been run again on real daemons, so the bug stays open.

**Only a timing shows it**, on real daemons that share a few cores, so CI has no test of it. The benchmark is `bench/overload.py`, which exits with 1 if a limit is missed.

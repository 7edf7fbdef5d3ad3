# A thousand daemons after the fixes of the stalls

**The question.** In [the last large runs](thousands-of-daemons.md) every node refused orders for 12 s once the attack began. The cause was [reproduced and fixed](bugs/180.3-many-forks-stop-starved-clerks.md) only in the simulator, which has misled us about this stall once before. Is it gone among 1,000 real daemons at 20,000 orders/s? What causes the steady 6 to 9% of refusals that were no stall? And where does the time go now, so that the work on speed begins in the right place?

One daemon and its share of the lab need two cores at that rate, so this takes 256 machines of 8 cores, as before. Twelve machines go first, since nothing has crossed a real network since the nodes began to pin their next hop. This time each daemon's log is kept, with its status every 2 s.

**The stall was still there, and it was not at the clerks.** This ran 7a1e0716, built with the profile `dist`, on seed 7101. It is one run, and cost 280 core-hours, besides 7 for the twelve. The hosts kept 12% of the time, and 34 machines lost over a quarter of theirs.

| Among the nodes that were never cut off or lost | b400dab3 | 7a1e0716 | Must |
|---|---|---|---|
| Promises broken; copies missing, of 130 million; versions of the last block | 0; 0; 1 | 0; 0; 1 | The same |
| Seconds in which most nodes refused | 12 | About 5 | None |
| Refused | 19.2% | **12.6%** | Under 1% |
| The same, on machines that lost under a quarter of their time | | 10.3% | Under 0.1% |
| Confirmation at p50 / p99, s | 1.1 / 15 | 1.5 / 13.9 | 2 at p99 |
| Timely: before the faults; in the last 15 s | 47%; 83% | 57%; 69% | |
| Head start before the faults, p50 / p99, s | 0.26 / 7.6 | **5.0 / 44** | |
| The lab's lateness, ms | 0.12 / 84 | 0.14 / 181 | |
| Cores: daemons; the lab | 739; 243 | 897; 264 | |

The head start is worse, because an order is judged by its latest readers, and more machines were full: 28 were under 10% idle. The report could not yet leave those out as readers, and now it can. The daemons took a fifth more cores than before, for 8% more orders. Two runs on different hosts cannot say how much of that is the fixes' cost.

## Where the time went

| Phase | The limit | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The daemon answers | | 0.21 s | 0.30 s | 0.80 s | Not traced |
| It has heard 97% of its peers | 0.5 s: three trips of 150 ms | 1.7 s | 2.6 s | 3.6 s | The last was on a machine with 58% stolen |
| It takes orders | 7 s for each sample, by the routers' budget | 33.9 s | 34.9 s | 35.5 s | There is no tail |
| It says `fair` | The same | 33.9 s | 34.9 s | Never | Six did not. Those that the report names found a queue in their uplink |
| It has the last block | | 0.00 s | 0.00 s | 3.5 s | The last was on a machine with 44% stolen |

| One order | The limit | Typical | The slowest 1% | Why |
|---|---|---|---|---|
| Added delay, before the faults | 5 ms | 40 ms | 500 ms | Threads waited for a core. A node now also holds longer for its own delays, which may be why it was 19 ms before |
| Hand-over, before the faults | 0.1 ms | 1.6 ms | 2.7 s | Full machines fell seconds behind |
| Confirmation | About 0.6 s | 1.5 s | 13.9 s | The forks, and full machines |

| All 2,048 cores, from 19 to 50 s, by `/proc/stat` | Computing in programs | In the kernel | Stolen | Idle |
|---|---|---|---|---|
| Share | 30% | 32% | 12% | 26% |

| Threads, over the whole flow | Core | Helpers | Sending | Tape | Logs | Untimed sending | Clerks | The lab |
|---|---|---|---|---|---|---|---|---|
| Cores | 339 | **223** | 104 | 53 | 29 | 16 | 6 | 255 |
| How many waited for a core | 378 | 243 | 166 | 94 | 83 | 46 | 10 | 147 |

Under 0.2 threads waited for a disk, and the median machine sent 69 Mbit/s to the others. The limit for the daemons is about 250 cores: 12,000 batches a second at each of 1,000, with a check of 11.5 us, and as much again to read and wake. **So the machines were busy, and each needs less to do.** The helpers are the first waste. They were the busiest threads on all of the five busiest machines, and half of their time was in the kernel, where they poll a socket that is mostly empty. A node that is behind calls them, and they then take the cores that it lacks.

## What refused 161,000 orders

| Nodes | Refused | Share of their orders | Cause |
|---|---|---|---|
| 12 busy publishers with a colluder's queue in their uplink | 95,400 | 32% | They took the uplink to be dropping packets |
| 61 others, on machines under 10% idle | 26,500 | 27% | Their own copy of the tape fell behind |
| 116, on machines 10 to 20% idle | 13,800 | 6.4% | The same, and the forks |
| 527, on the rest | 25,400 | 3.9% | Mostly the forks. From 19 to 51 s their cores refused 0.3% |

**The forks** are [202.1](bugs/202.1-forks-make-every-member-fetch-whole-blocks.md). I looked for the clerks' lines of complaint, and there were hardly any. The best members' tape was 0.6 to 0.8 s behind while the median member's was 7 s behind. The simulator has no replicas, so none of its runs could have shown that, and twice we have taken a matching symptom there for the cause.

**The steady 6 to 9%** of the earlier runs is the first row. A publisher refuses while it sees a queue in its uplink and three of its checks have been away for 350 ms, since [a full queue drops copies](bugs/87.1-full-uplink-drops-copies.md). But the model's queue drops nothing, and a simulated venue of 120 under the same attack refused no order. Of the 16 publishers that had such a queue, the twelve that refused for it were exactly those whose machine's hub read packets 19 ms late or more, at p99. At the other four that was under 10 ms. Their answers were not lost, since nearly as many came as in their calm seconds. So I infer that the lab made the answers late, and I have not proved it. A probe that met the queue was answered by whichever machine keeps that router's budget, which may be a starved one. An echo that needs no budget is now answered where it was sent. If the next run still refuses there, the cause is elsewhere.

One more fault of the lab came up in reading, and is not mended. A router's budget refuses a probe that the hub handles over 50 ms after a later one.

**The tape itself** was 0.65 to 1.1 s behind for most of the run. It was 2 to 3.7 s behind four times: at 12 to 15 s, at the cut, at 62 to 68 s after the heal, and at 78 s.

**A node that returns catches up slowly**, which is [202.3](bugs/202.3-a-returning-continent-falls-further-behind.md).

## A quarter of the size, after the fixes

**The question.** The fix of the forks has run only on replicas in virtual time, and the work on speed changed how the core, helper and sending threads share cores. Do real daemons now follow the tape through the forks, with no whole blocks? Do the helpers still take a quarter of the daemons' cores where cores are short? Does a returning continent gain on the flow, and is every promise still kept? That needs the full rate, and so two cores a daemon, which one machine has for 16. So 256 daemons run on 64 machines, once. A clerk then feeds a quarter as many members, so the bytes that those are sent will say more than the stall's length.

**They follow the tape, and the rest refuse almost nothing. The continent still does not gain.** This ran fd0b444f without link-time optimisation, on seed 7101, and cost 33 core-hours. The hosts kept 4.5% of the time, against 12%, and the venue is smaller. So the columns show that the faults are gone here, and not what each fix gave.

| Among the nodes that were never cut off or lost | 1,000, at 7a1e0716 | 256, at fd0b444f |
|---|---|---|
| Promises broken; copies missing; versions of the last block | 0; 0; 1 | 0; 0; 1 |
| The tape's notes to a member, in the 12 s from the forks | 11.4 MB | **0.64 MB** |
| The median node's lag then, at worst | 6.9 s | 0.65 s |
| Refused | 12.6% | **0.02%** |
| Refused for a dropping uplink | At 12 of 16 publishers with a queue | At none of 4, but their hubs were at most 6 ms late |
| Confirmation, p50 / p99, s | 1.5 / 13.9 | 0.80 / 1.99 |
| Timely before the faults | 57% | 92% |
| Added delay before the faults, ms | 40 / 500 | 15 / 98 |
| Hand-over before the faults, ms | 1.6 / 2,700 | 0.59 / 440 |
| Head start before the faults, ms | 5,000 / 44,000 | 3.0 / 150 |
| The same, on machines that lost under a quarter of their time | | 2.0 / 150 |
| The same, less the lab's lateness, which was 18 ms at p99 | | 0.34 / 75 |
| Cores for each daemon, and its helpers' part | 0.90, 0.22 | 0.90, 0.16 |

From 19 to 50 s the machines were 30% idle. A daemon's core thread took 0.34 cores as before, and its sending threads 0.19 against 0.10. The smaller venue has four times the orders for each publisher, and relays less. I did not trace that further. The helpers still spend half of their time in the kernel.

The tape of the 46 nodes that had been cut off was 11 s behind at the heal, and 23 s behind 18 s later, just as among 1,000. A few other nodes were 30 to 40 s behind for much of the run, which I did not trace.

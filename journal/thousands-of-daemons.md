# Thousands of real daemons, and where their time goes

[The question](a-cheaper-lab.md#the-question-that-only-more-machines-can-answer) is whether thousands of real daemons stay stable when they all react to one fault. Each step's own question was written down before its run.

The machines are rented VMs with 8 cores of AMD EPYC. Tunnels that use those cores join them, their speeds differ, and their hosts keep some of their time, which is called stolen here. Each figure is of one run of `bench/lab/large.py`, under `host-only`, on seed 7101, built without link-time optimisation unless it says otherwise. A clerk's machine loses power for 5 s at about 32 s, and Asia is cut off from 50 to 60 s. Only that machine's logs are on a disk, and the others' are in memory. The *others* are the nodes that were never cut off or lost.

**The goal's full size cannot be had.** 4,000 daemons at 20,000 orders/s need about 6,000 cores with their lab, and at most 2,048 can be rented at once.

## Twelve machines

These ran 2479c4be, to see that the lab still works across machines, and what one machine holds. They cost 10 core-hours. Pairs are p50 / p99.

| | 48 daemons, 20,000 orders/s | 192 daemons, 2,000 orders/s |
|---|---|---|
| Promises broken; versions of the last block | 0; 1 | 0; 1 |
| All were ready after | 18 s | 54 s |
| Refused at the others | **4.9%** | None |
| Timely before the faults | 96.9% | 99.75% |
| The others' head start before the faults, ms | 0.51 / 33 | 0.51 / 6.4 |
| Their confirmation, s | 0.88 / 6.2 | 0.73 / 1.6 |
| Cores of 88: daemons; the lab | 40; 24 | 42; 23 |

**Every node refused every order for 4 s, beginning 6 s after the cut had healed,** in the first run. No ration was in force. No simulated run and no run on one machine had shown that.

## A size between

**The question.** An earlier venue of 4,000 [collapsed once it turned to relays](machines.md#the-second-full-size-runs), after a step from 512 with no size between. A venue of 192 hardly relays. So do 1,000 daemons at 2,000 orders/s start, and come through both faults, with 16 on each of 64 machines? That is a quarter of the `wide` run, with the same load on each machine.

**They start, and keep every promise, but they do not carry the load.** This ran de8cf459, and cost 58 core-hours. None of 13 million timed copies was missing, and all 850 honest nodes had one last block. But 13.8% of the others' orders were refused, and 74% were timely before any fault.

| Phase | The limit | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The daemon answers | | 1.0 s | 1.5 s | 3.4 s | Slower machines |
| It has heard 97% of its peers | 0.6 s: three trips of 150 ms, and 16,000 key exchanges on a machine | 12.5 s | 12.5 s | 12.6 s | All waited alike, so this is a pace in the daemon |
| It takes orders | 7 s for each sample: 1,000 senders share a router's 150 probes a second | 51.0 s | 51.5 s | 126 s | All five were on machines with over 55% stolen, and had estimated only 826 to 847 peers |
| It says `fair` | The same | 57.9 s | 58.5 s | Never | 35 did not. The five that the report names found a queue in their uplink |
| It has the last block | | 0.00 s | 0.01 s | 0.11 s | A machine with 58% stolen |

| One order, among the others | The limit | Typical | The slowest 1% | Why |
|---|---|---|---|---|
| Added delay, before the faults | 5 ms: the wait for a batch, a sync and the margin for planning | 15 ms | 515 ms | Publishers that waited for a core |
| Head start, before the faults | 30 ms, which is the queue that colluders hold in shared links | 53 ms | 503 ms | An order is judged by its latest readers, who were on the slowest machines. The lab itself was 83 ms late at p99 |
| Hand-over, before the faults | 0.1 ms, a bare forwarder's | 1.0 ms | 4.4 s | Nodes on starved machines fell up to 51 s behind |
| Confirmation | About 0.6 s: four trips of 150 ms | 1.6 s | 9.4 s | The tape stalled, and every node waited for it |

| All 512 cores | Computing in programs | In the kernel | Stolen | Idle | Threads that waited for a core | For a disk |
|---|---|---|---|---|---|---|
| The last 35 s before 90% took orders | 20% | 19% | 21% | 41% | 168 | 1.3 |
| The flow, before the faults | 38% | 29% | 16% | 17% | 703 | 0.01 |

The shares are from each machine's `/proc/stat`, and the last two columns are the mean numbers of threads in that state, by the lab's `time.md`. Sending is in the kernel's share: a machine sent 18 Mbit/s in the start, and 155 in the flow, so no link was full.

| Cores in the flow | Core threads | The lab's spinning | Tape | Sending | Tunnels | Checks | Clerks |
|---|---|---|---|---|---|---|---|
| Measured | 128 | 109 | 19 | 17 | 15 | 10 | 3.4 |

The limit for the daemons is 30 to 63 cores. That is 1,350 batches a second at each of 1,000 nodes, with a check of 11.5 us and a wake-up of 10 to 35. They took 214.

**So the start waits, and the flow is both busy and held up by its tail.**

- In the start the machines were mostly idle, and waited for the daemon's own pace of greetings and probes.
- A quarter of the machines had 27 to 58% of their time stolen. They were the last in every phase.
- Those machines held up the others through the tape. Most nodes logged that it was not keeping up, and the whole venue refused 69 to 96% of its orders at 6 to 10 s and at 62 to 66 s. So the stall of the first run needs no high rate.
- About half of the datagrams were not copies of honest orders: 98 million were untimed, beside 111 million timed ones.
- The lab kept a quarter of the cores to spin on, while daemons waited for the rest.

## The same size, after the fixes

**The question.** Clerks now pass over a leader that is held up, nodes send few digests while nothing is lost, and the lab sleeps. Each was shown only in the simulator or on one machine, where no host steals half of a clerk's time. Does the same venue, on the same number of machines, now take its orders through both faults? If it does not, the two larger runs would only repeat its failure.

**It nearly does.** This ran 2b8cee2e with link-time optimisation, and cost 43 core-hours. The hosts also stole less, 5% against 16%, and the machines' memory was touched before the start. So the run cannot say what each fix gave.

| Among the others | de8cf459 | 2b8cee2e | Target |
|---|---|---|---|
| Promises broken; copies missing; versions of the last block | 0; 0; 1 | 0; 0; 1 | The same |
| Refused | 13.8% | **0.58%** | 0.1% |
| Timely before the faults | 74% | 92.0% | 99.9% |
| Confirmation, s | 1.6 / 9.4 | 0.75 / 5.1 | 1.5 at p99 |
| Head start before the faults, ms | 53 / 503 | 31 / 327 | 1 / 5 |
| Takes orders: half, 90%, the last, s | 51.0, 51.5, 126 | 47.1, 47.5, 50.5 | 120 |
| Cores: daemons; the lab | 214; over 109 | 212; 73 | |

The whole venue never refused. Of the 705 refusals, 687 came in the first 22 s, and the nodes' counters put those at a few dozen nodes. The cut cost the others five. The typical head start is the attack's own floor, a queue of 30 ms that colluders hold in shared links. Without the peers behind such a queue, and less the lab's lateness, it was 1.0 / 62 ms over the whole run. The lab was 21 ms late at p99.

Four colluders seemed to read 12 to 24 ms early on average. [That was the cut](leads-across-a-cut.md), and no lie.

## A thousand at the full rate

**The question.** No run has had both a large venue and the full rate, where relays, helper threads and two-block proposals all work at once. Do 1,000 daemons carry 20,000 orders/s through both faults, with four on each of 256 machines? One daemon needs about a core at that rate and the lab as much again, so no smaller cluster can say.

**They keep every promise, but they carry only 72% of the load.** This ran 30f50dcf with thin link-time optimisation, and cost 291 core-hours. No publisher sent over 2% of the orders, which is as uneven as the machines' links allow. The tape took 1,023,092 orders, none of 108 million timed copies was missing, and all 850 honest nodes had one last block. Of the others' orders, 27.6% were refused. Only 41% were timely before the faults, 75% from 5 s after the machine's return, and 54% of all nodes' from 5 s after the cut.

| Phase | The limit | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The daemon answers | | 0.22 s | 0.31 s | 1.0 s | One machine's daemons |
| It has heard 97% of its peers | 0.5 s, as above | 2.5 s | 2.6 s | 4.6 s | The machine with most time stolen then, 62% |
| It takes orders | 7 s for each sample, as above | 33.8 s | 34.8 s | 35.3 s | There is no tail. All wait for the routers' budget of probes |
| It says `fair` | The same | 33.8 s | 34.9 s | Never | Six did not. The five that the report names found a queue in their uplink |
| It has the last block | | 0.00 s | 0.00 s | 0.02 s | |

| One order, among the others | The limit | Typical | The slowest 1% | Why |
|---|---|---|---|---|
| Added delay, before the faults | 5 ms | 19 ms | 447 ms | Threads waited for a core |
| Hand-over, before the faults | 0.1 ms | 1.6 ms | 2.1 s | The slowest machines fell seconds behind |
| Head start, before the faults | 6.4 ms at p50 and 36 at p99, by the attack's queues | 395 ms | 56 s | An order is judged by its latest readers. One machine had 50 to 69% stolen, lost 8,402 bundles, and fell 62 s behind |
| Confirmation | About 0.6 s | 1.4 s | 22 s | The tape stalled twice |

Less the lab's own lateness, which was 0.13 / 141 ms, the typical head start was 30 ms. The simulator was not run on these seats.

| All 2,048 cores | Computing in programs | In the kernel | Stolen | Idle | Threads that waited for a core | For a disk |
|---|---|---|---|---|---|---|
| The start, until 90% took orders | 3.5% | 4.4% | Not summed | 75% | 63 | 0.3 |
| The flow, from about 20 to 50 s | 28% | 31% | 11% | 30% | 928, over the whole flow | 0.1 |

The first row's shares of work are of the daemons' and the lab's threads, and the second row is from `/proc/stat`. The median machine sent 300 Mbit/s.

| Cores, from about 20 to 50 s | Core threads | Helpers | The lab | Tunnels | Sending | Tape | Logs | Clerks |
|---|---|---|---|---|---|---|---|---|
| Measured | 313 | 197 | 257 | 191 and more | 116 | 58 | 25 | 6 |

The daemons took about 0.74 cores each, where the target for a member is 0.5.

**The refusals are of two kinds.**

- **The tape stalled, and every node refused,** from about 5 to 17 s and from 67 to 71 s. Those seconds hold 72% of the refusals. The clerks' machines were not short of cores then: their core threads fell to a third of their usual work, and most clerk threads took 0.13 cores. So this is waiting, and is a fault of coordination (160.3).
- **From 36 to 66 s, a steady 6 to 9% were refused.** The nodes' counters name a full uplink or full sending threads at three to six nodes, and a lagging tape at about twenty. But most refusals there are of orders that stood behind a refused one, and those keep no cause. The 28 busiest publishers lost 34% over the run, and the rest 27%. Twenty-one machines had over a quarter of their time stolen.

I had expected the machines to be full. They were 30% idle while 928 threads waited for a core, so the load is uneven between machines and comes in bursts within each.

## Four thousand, and the full rate again

**The questions.** A stall of that length was [reproduced and fixed](bugs/160.2-clerks-wait-for-a-barred-members-batches.md), but only in the simulator. Is it gone from the same real venue? And do 4,000 real daemons start within two minutes, and take 2,000 orders/s through both faults? Both need 256 machines, so one cluster runs them in turn.

Both ran b400dab3 with thin link-time optimisation, and together cost 538 core-hours. The hosts stole 10 to 11% of the time.

**The stall is not gone, so I had taken a matching symptom for the cause.** Every node again refused from about 5 to 17 s, and the first 20 s hold 81% of the refusals. The rest of the run was better, but nothing in the fix explains that, and the hosts were kinder: 14 machines had over a quarter stolen, against 21.

| Among the others | 1,000 at 20,000 orders/s, before | The same, with the fix | 4,000 at 2,000 orders/s | Target |
|---|---|---|---|---|
| Promises broken; copies missing; versions of the last block | 0; 0; 1 | 0; 0; 1 | 0; 0; 1 | The same |
| Orders on the tape, of all nodes | 1,023,092 | 1,134,987 | 111,182 | |
| Refused | 27.6% | **19.2%** | **16.5%** | 0.1% |
| Refused in each 2 s from 30 s on | 6 to 96% | 1 to 13% | 2 to 9% | |
| Timely: before the faults; in the last 15 s | 41%; 58% | 47%; 83% | 54%; 88% | 99.9% |
| Confirmation, s | 1.4 / 22 | 1.1 / 15 | 1.2 / 12 | 1.5 at p99 |
| Head start before the faults, ms | 395 / 56,000 | 259 / 7,600 | 51 / 2,800 | 1 / 5 |
| Its median, less the lab's lateness, ms | 30 | 30 | 7.1 | |
| The lab's lateness, ms | 0.13 / 141 | 0.12 / 84 | 0.14 / 118 | |
| Cores: daemons; the lab | 707; 232 | 739; 243 | 946; 250 | |

Over the whole runs, the floor that the attack's queues set was 6.4 / 36 ms in the first and the third. The simulator was not run on these seats.

### Where the time of 4,000 daemons goes

**All 3,400 honest daemons took orders within 83 s of a cold start,** which meets the target of two minutes. But 47 never said `fair`, and the lab counted one of them as not ready when it began at 130 s. The lost machine took 15.7 s to return, so there was no time left to judge its recovery before the cut.

| Phase | The limit | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The daemon answers | | 1.1 s | 1.6 s | 3.9 s | Not traced |
| It has heard 97% of its peers | 2 s: 64,000 key exchanges of 0.2 ms on a machine's 8 cores, and three trips | 21.8 s | 24.3 s | 43.8 s | All five were on the busiest machine, with 48% stolen |
| It takes orders | 27 s, if 4,000 senders each take one sample from a router's 150 probes a second | 51.0 s | 51.6 s | 82.3 s | Two daemons of one machine still lacked a few distances. The third last took 53.9 s |
| It says `fair` | The same | 55.2 s | 57.4 s | Never | The five that the report names found a queue in their uplink |
| It has the last block | | 0.00 s | 0.01 s | 0.10 s | |

| One order, among the others, before the faults | The limit | Typical | The slowest 1% |
|---|---|---|---|
| Added delay | 5 ms | 13 ms | 4.4 s |
| Hand-over | 0.1 ms | 0.35 ms | 560 ms |
| Confirmation, over the whole run | About 0.6 s | 1.2 s | 12 s |

| All 2,048 cores, by `/proc/stat` | Computing in programs | In the kernel | Stolen | Idle | Threads that waited for a core | For a disk |
|---|---|---|---|---|---|---|
| The first 80 s of the start | 18% | 19% | 11% | 52% | 2,329, until 90% took orders | 3.5 |
| The flow, from about 20 to 50 s | 27% | 30% | 10% | 32% | 2,567, over the whole flow | 0.1 |

In the flow the core threads took 456 cores, the lab 250, the tunnels over 170, the helpers 110, the tape's threads 92 and sending 46. The limit for the daemons is 120 to 250 cores, counted as above, and they took 946. A core thread woke about 1,240 times a second, for 89 us each. The median machine sent 85 Mbit/s to the others.

## What stands in the way

1. **The tape stops for 12 s when the attack begins** ([160.3](bugs/160.3-the-tape-stops-when-many-are-barred.md)). The first 20 s of the last two runs hold 68 and 81% of their refusals, and the mend needs no more hardware. The clerks log nothing about a view that fails, so these runs could not say what they waited for. The next run should record that first.
2. **A member wakes for nearly every batch.** Those wake-ups cost 89 us where the limit is 22 to 47, and [fewer datagrams saved no cores](fewer-datagrams.md).
3. **These machines cannot show a head start of 5 ms.** The lab was itself 84 to 141 ms late at p99, and 14 to 21 machines of 256 lost over a quarter of their time. The measure follows the slowest 1% of readers, so it reports those machines. It needs hosts that steal nothing.

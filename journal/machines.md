# A lab on many machines

One machine carries about 200 real nodes with sub-millisecond timing, so every larger figure was simulated. The machines
here are rented 8-core AMD EPYC VMs, joined by tunnels that use their own cores. Between two idle ones a round trip took
0.6 ms at best, 1.0-1.8 ms at p50 and 2.3-3.2 ms at p99, and 1 Gbit/s passed in 50 KB datagrams with no loss.

## One model, run in pieces
The model is a pure function of the sender, the packet and a key, so the sender's hub decides each packet's fate, and
sends it on with the time at which it is due. The receiver's hub holds it until then. The real delay then never shows,
unless it is the longer one. A packet waits for company for half of its slack, which puts far traffic in large
bundles and sends near traffic almost at once.

Only routers' ICMP budgets are shared state. Giving each hub its own copy would have multiplied every budget by the number
of machines, and so hidden the very limit that makes a large start slow. Each router's budget is kept on one machine.
A probe that reaches its router within 5 ms cannot wait for that machine, and a late reply would be a wrong distance, not
only a late one. So such a probe is answered from a local copy, and is also spent at the keeper. That is still kinder than
one hub for routers in a crowded city.

## The city that no machine can hold
A quarter of the nodes are in one city, 0.3 to 1 ms apart.

| Option | What is wrong with it |
|---|---|
| Leave the model, and count slow crossings as lateness | Replies and repairs within the city are late by about their own length. `--district-gap 0` does this |
| Lengthen each last hop's link | Nobody has a near neighbour outside its own site, and the added length is the one link that no probe can prove |
| **One metro router for each machine, 1 ms farther out** | The city is 2 ms wide. Hosts on one machine stay close, and the added link can be proven |

Districts are formed after the colluders have chosen their seats, since most of them move. Done before, all the movers
would land behind each city's first metro router, and so on one machine. The simulator takes the same option.

## The clock
I expected to need the machines' clocks within tens of microseconds, which a 1 ms path of unknown asymmetry cannot give.
It is not needed. A packet sent at `t` on one machine's copy of the clock is handed over at `t + delay` on another's, and
its read time is taken on that second copy too, so a steady offset cancels. It is a hidden asymmetry that no node can
see, as long as hosts' wall clocks follow the same copy. What does count is a change of offset during a 150 ms hold, so
the clock is slewed by at most 100 ppm, which is 15 us. The report's `clock_error_us` is the rigorous bound, half a round
trip and the distance from the best ping: 0.6-1.4 ms.

## 600 million read times
500 nodes at 20,000 orders/s for a minute are 7 GB of times at 12 bytes each, over a minute through one machine's link
while all the others wait. Merging finished figures does not work, since a head start needs every host's read of one
order. The orders of a batch have equal times, and one machine's hosts read within a millisecond of each other, so a
machine sends one row of differences for each batch, about 4 bytes a host.

Reads are not streamed during the run, since that would load the first machine while it is being measured. So a lost
machine's reads are gone, and its nodes are left out of the whole run. Its traders' records are streamed, because an
order that was confirmed just before its machine lost power is the one that most needs checking.

The first real run reported machines as lost that had only finished and left. Worse, that told the checker that their
disks were lost, which excuses things. The others now leave only after the first has taken its list of outages.

## Sharing eight cores
Four machines, `last-hop` estimator unless noted, one run each of 6-8 s. Head start less lateness and hand-over are p99.

| Trial | 132 nodes, 800 orders/s: head start, hand-over | 20 nodes, 20,000 orders/s |
|---|---|---|
| Core threads at idle priority, two couriers | 3.6-3.7 ms, 37-63 ms | 3.4-5.4 ms, 7 ms |
| Also the API, the log and the traders at idle priority | 4.0 ms, 66 ms | 2.1 ms, 11 ms |
| Those at `nice 12` | 5.0 ms, 61 ms | 2.1 ms, 16 ms |
| Core threads at batch priority, and idle spinners to keep cores from halting | 17.5 ms, 24 ms | 14.4 ms, 49 ms |
| The same with one courier | | 10.8 ms, and the hub 53 ms late |

Nothing beat the single machine's arrangement by more than runs differ, so it stays. Waking a halted core costs a courier
6-10 us on these VMs, so one courier is full at about 80,000 packets/s. Real-time priority for the senders was the obvious
remedy, and these machines do not allow it.

## Why a sender waited 20 ms
That table changed two things at once, and judged by a figure that runs differ in more than trials do. The daemons' own count
of late copies is steadier. A trace of the scheduler then showed woken senders waiting 5-20 ms while threads of **idle** priority ran.
My reading of the kernel's fair scheduler is that a sender that has made an equal wait, such as a log's writer, owes that time, and pays it to
whoever is there. With no equals it owes nothing. Three machines, 180 nodes, 300 orders/s, one run of 12 s each:

| Beside idle core threads | Copies over 1 ms late | Over 5 ms | Hand-over p50 |
|---|---|---|---|
| Nothing | 1.07% | 0.22% | 2.3 ms |
| Logs, clients and traders idle too, and each sender on its own core | 0.42% | 0.11% | 8.8 ms |
| **The same, with one courier and so a sixth core** | 0.15% | 0.013% | 3.2 ms |
| ... and the hub off the cores that take interrupts | 0.13% | 0.005% | 4.8 ms |
| Two cores kept for senders | 0.22% | 0.04% | 20 ms |
| One courier, and senders free to move | 0.06% | 0 | 2.9 ms |

The last row looked like a win, and was more likely a quiet minute on the host: pinning and freeing the senders by turns within one run of 512 nodes
showed no difference. Huge pages gained nothing. Touching all memory beforehand did not make later page faults cheaper. Spinning to keep cores from halting made
it five times worse or more. The lab also had a plain fault: a thread that a daemon started late inherited the core thread's single core.

**The floor is the VM.** On an idle one, a lone spinning thread lost its core for over 1 ms about once in 2 s, and for up to 6 ms. Under load the host kept 1-8% of
the cores' time. A burst takes 150 ms, and the head start forgives five late copies in 512.

**What fills a machine is waking.** At 1,000 orders/s a copy wakes a daemon whose caches are cold, for 60-100 us, of which the signature is about a sixth. At 400 orders/s there were more
digests, acknowledgements, pings and probes than copies. At 20,000 orders/s each daemon needs a core of its own. Six on five cores starved some
of them, which then read 20 s behind until the flow ended.

## Stuffing
`all` has one colluder send as much as the venue allows. The default is 2.5 times the flow of a full venue, and 100 times that of a rehearsal at 500 orders/s. Fifty daemons on a
machine then took in 9 million orders, the taps lost 2 million datagrams, and copies were timed at their subscribers: a head start of 1 s that was the lab's alone. The taps' queue is now eight
times as long, and the run at 1,000 orders/s sets the venue's limit at the same 2.5 times its flow.

## Where the simulator was kinder
It gives each node a machine that seldom stalls. `--shared-hosts` fits its stalls to how late a lone sending thread's copies were, and the head start is then a prediction. In us, at p50 / p90 / p99:

| | Real, less lateness | Simulated with `--shared-hosts` |
|---|---|---|
| 37 nodes, 20,000 orders/s | 355 / 1,306 / 4,199 | 401 / 1,222 / 3,053 |
| 512 nodes, 400 orders/s, if the second thread rescues a stalled first | 633 / 1,970 / 8,033 | 458 / 588 / 1,296 |
| **... if it does not** | | 682 / 2,489 / 5,502 |

The last row was chosen after seeing the real one, so only the full-size runs test it. It is not the default, since a member has a machine to itself. The simulator still has no shared
cores, so it says nothing of a lab's hand-over or added delay. On attacks the two agreed: in a run that the estimator of that day lost, both had the same three colluders furthest ahead, the first by 13.7 and 13.8 ms.

## Not paying for idle machines
A cold start takes minutes, so `--state` lets a second run be a restart: 48 s where the first took 114, at 512 nodes. Building the cast of 4,000 took 7 s in every colluder's process, nearly all of it in
deriving the same public keys, and now takes 0.7. The first machine takes minutes over a large report, so successive runs have different first machines.

## The first full-size runs
These were of version 0.2.0, in a venue that was vouched for but not listed. I planned 110 machines, so that none had over five busy daemons, and got 90. I ran on them anyway. The head start in ms, at p50 / p99, one run each:

| Daemons | Orders/s | Who lies | Raw | Less the lab's lateness | Hand-over |
|---|---|---|---|---|---|
| 512 | 4,000 | Nobody | 0.91 / 9.6 | 0.47 / 1.6 | 0.18 / 3.5 |
| 512 | 20,000 | Nobody | 15,600 / 75,500 | 12,100 / 75,400 | 740 / 30,900 |
| 4,000 | 200 | Nobody | 1.8 / 19 | 1.2 / 3.7 | 0.94 / 13 |
| 4,000 | 500 | Nobody | 3.3 / 59 | 1.3 / 8.0 | 1.8 / 85 |
| 4,000 | 1,000 | Nobody | 31 / 178 | 1.9 / 51 | 180 / 14,800 |
| 4,000 | 1,000 | `all` | 70,000 / never | the same | 1,000 / 24,400 |

No row meets 1 ms at p99. The rates below the target's were phases of 10 s.

**512 at 20,000 orders/s collapsed.** On half the machines the nodes had 93% or more of their cores, and the hosts kept up to 9% of the time. 37 machines lost bundles, the daemons' sockets dropped 62 million
datagrams, and 46% of the orders were refused. Repair then adds load to machines that have none to spare, and it did not recover while orders flowed. Half a minute after they stopped, all 307 million copies had come.
The rehearsal with five to a machine had held, at 80% load, but it had 37 members: too few to show what a hundred tunnels and 128 witnesses cost. I should have paid for a middle size.

The run with faults collapsed alike, before any fault. Nine machines lost power for 5 s and Asia was cut off for 10, and **every promise was kept**, over 9.4 million recorded deliveries, with none of 215 million copies missing.

**A broken sequence that was probably ours.** The checker found two pairs of neighbouring orders swapped in 5.7 million deliveries. A machine's copy of the clock steps back by up to 2.5 us, a subscriber that is
catching up is handed orders faster than that, and the record was sorted by time. The record now keeps each subscriber's own order. That one was not saved, so it could not be judged again.

**4,000 daemons greeted each other in 32 s**, and just carried 1,000 orders/s while nobody lied: 1.3% were refused, and the hand-over was already far behind. Under the attack they collapsed. 25 hubs dropped 230 million packets in all. Two minutes after the last order about a quarter of the machines
were still catching up, and I ended the run by freezing the daemons. So 0.7% of the copies are missing, and the checker rightly reports confirmed orders that a subscriber never got. Whether they would have come is not known.
Nor did I find which part of `all` tipped it. With no orders flowing, a daemon that had caught up still took in about 3,000 datagrams a second.

Only 2% of those daemons said that they were fair. Those that I asked said degraded, and nearly all orders were taken. The simulator shows the same with the attack's seats, and not without them.

**A wasted run.** I repeated the faults at 8,000 orders/s, from saved estimates, with orders due at 40 s because the last restart had taken 21. No node was ready by then, and 86% were refused. I do not know why it was slower. Its promises were kept too.

**Faults at a size that fits.** 40 daemons on nine machines carried 20,000 orders/s under `all`, lost one machine's power and had two cities cut off, and kept every promise. The others' head start less lateness was
3.4 ms at p99 before the cut and 2.6 ms during it. After the heal it was 172 ms, with one machine's hub half a second late. The simulator has 0.3 ms there, so I take it for the lab's, but did not prove that.

**Posts.** On `routed`, with 100 members and five fleets of 15 posts on three machines, the head start at p99 was 14.4 ms through posts and 103 ms without: seven times smaller, where ten was the aim. The unequal delays are the model's.
The simulator gives the same two figures. An earlier build had 3.4 ms. A dense fleet has since capped its credit, to blunt attacks, and that makes late an honest peer whose way from its post is a detour.

**In the simulator** the 512 at 20,000 orders/s have 0.59 ms at p99 while nobody lies, and 15 ms under `all`: a colluder whose route shortens as the attack begins reads that much early for some 10 s. So the target under `all` would be missed on any machines.

With `--shared-hosts` their honest phase has 0.83 / 7.2 ms at p50 / p99. At 4,000 orders/s it has 0.82 / 4.5, against the real 0.47 / 1.6, so it is too harsh for idle machines, and it cannot show a collapse.
The 4,000, for 5 s of each phase, have 0.32 ms at p50 and 0.36 at p90 while nobody lies, and **50 ms at p50 and 71 at p99 under `all`**. I did not find which lie wins that. The simulated faults at 512 nodes did not finish in time.

**What it would take.** My guess from the load that did hold is about 170 such machines for the 512 and 250 for the 4,000. Even at a fifth of the load the VMs' own stalls left 1.6 and 3.7 ms, so 1 ms also needs hosts that do not stall.

## Going up by steps
The second attempt had a listed venue, and began on three machines and then twelve. Each bad figure was traced before the next step. Times are at p99, from one run of 8-12 s
each unless I say otherwise, and runs that should be alike differed by up to a factor of two.

**The disk was most of the added delay.** I had taken the lab's added delay and hand-over to be the price of shared cores. But a publisher syncs its batch before sending it, and a sync took 2 ms on
average, since all of a machine's daemons share one file system's journal. With 140 daemons on three machines, at 300 orders/s under `all`:

| The nodes' logs are | Head start | Added delay, less queues | Hand-over |
|---|---|---|---|
| On ext4 over a loop device | 426 ms | 847 ms | 110 ms |
| On the machine's own ext4 | 4.9 ms | 23 ms | 23 ms |
| **In memory** | 3.8 ms | 7.6 ms | 7.4 ms |

A real member has a disk to itself, so the timed runs keep their logs in memory and say so. That leaves out one real sync from the added delay. Machines that are to lose power keep real disks.

**The hub's lateness does not simply subtract.** With one courier the hub was 1.6 ms late, and several publishers then had a steady head start of 2.2 ms, which stayed after the lateness was taken off. With two couriers the hub was
0.14 ms late, and those publishers had 0.65 ms at p50. My reading is that two late echoes look like a queue in the sender's uplink, so it holds its next-door peers back for a minute, as it should. I did not confirm that in the daemons.
A second courier costs a sixth of the daemons' cores, while the router spins on its own core with little to do. So the router now takes a courier's turn when a frame is 30 us overdue. The hub was then 0.1-0.5 ms late, with the core kept.

**Two sending threads.** A daemon in a large venue starts a sending thread for nearly every core, and here those cores are shared. With 132 daemons on twelve machines:

| Sending threads | Head start at 3,000 orders/s | Added delay there | Added delay at 4,500 |
|---|---|---|---|
| Four, as the daemon chose | 1.8 ms | 5.9 ms | 31 ms |
| One | 3.1 ms | 5.0 ms | 13 ms |
| **Two** | 1.4 ms | 5.5 ms | 19 ms |

The second thread matters, since it sends when the first has lost its core. More only add wake-ups.

**What did not help.** Each of these ran on four sets of three machines, with 140 daemons at 500 orders/s. Letting the core threads move between cores made the added delay two to four times worse on most sets. Giving every thread the same priority
cut the added delay by a fifth to a half, but more than doubled the head start at p90. I suspected the taps, which work in long stretches at the same priority as the core threads, and had them yield every 16 datagrams. Nothing changed, and
a trace of the scheduler showed that they seldom ran for over 1 ms. The core threads woke 49,000 times a second on one machine, for 67 us each. The machine was simply full.

**So a machine holds** about 16,000 copies a second when it has 54 daemons, and 35,000 when it has 11, since a busier daemon takes more copies at each waking. A venue of up to 129 members sends each copy twice, so a small rehearsal overstates the
load on the hub. That misled my first step.

**Source ports** broke the taps quietly. They knew a sender by its address and port, so a copy from a chosen port looked like a repair, and would have been counted as lost if any other datagram had been lost just before. They now go by address.

**Give the venue time.** 512 daemons under `all`, with orders from 40 s after the start, had a head start of 174 ms and an early side of 144 ms. The simulator had 171 and 143 ms at the same age, so it was no fault of the lab: a colluder's address had moved, and few senders had yet seen it. From
110 s the real early side was 0.29 ms.

## The second full-size runs
These are of 56d1be2, on 172 machines, one run each. [The last section](#the-tables-of-the-large-runs) has them in full. **No target for the large venues was met.** In ms, at p99:

| Daemons | Orders/s | For | Head start | Less the lab's lateness | Added delay | Refused | Counts |
|---|---|---|---|---|---|---|---|
| 512 | 5,000 | 8 s | 12.6 | 2.9 | 8.1 | None | Yes |
| 512 | 10,000 | 12 s | 18 | 3.0 | 15 | None | No |
| 512 | 20,000 | 60 s | 30 | 30 | 100 | 21 orders | No |
| 4,000 | 250 | 8 s | 6.2 | 4.4 | 19 | 0.18% | No |
| 4,000 | 500 | 12 s | 10.7 | 7.0 | 60 | 0.08% | No |
| 4,000 | 1,000 | 60 s | Never | Never | 28,400 | 19% | No |

**512 daemons carried 20,000 orders/s under `all`**, where the first attempt, on half as many machines, collapsed. All 501 million copies came, every promise was kept, and the early side was 0.54 ms at p99. The misses are on the late side, and I found two causes.

- Bundles took 15 ms at p99 to cross between machines, against 3 ms in the rehearsals on twelve, and districts are only 4 ms apart. That is most of the gap between the raw figure and the one less lateness at the two lighter rates.
- On 29 machines the hand-over was over a second at p99, and up to 50 s, though no machine was over 80% busy. Of the 26 machines whose hosts kept 6% or more of their time, 14 were among them, and of the 34 that lost nearly none, one. The lab's seating probably made it worse. It was tuned for dozens of
  daemons, and puts each daemon's core thread, at idle priority, on the same core as its neighbours' senders. With three daemons on six cores that leaves one core with nothing pinned to it. I saw this in the code only afterwards, and have not tried another seating.

The overload did not spread: the timely share stayed at 89-92% for the whole minute.

**The 4,000 ran under a weaker attack.** In the simulator, at this size, colluders whose addresses had moved still read 145 ms early 260 s after the start, with no progress since 160 s, and the added delay was 28 ms at p50. No real run under `all` could have counted, and waiting longer on so many machines was too dear.
So I left out `far-address`, `hide-shortening` and `queue-at-sender`. All but 7 of the 3,400 honest daemons were fair after 200 s.

**They collapsed at 1,000 orders/s all the same, and did not recover.** A minute after the last order, 4 of the 20 machines that I looked at still had no idle time. About 90 s after it I froze the daemons for 10 s, to make the lab end the run. By then 2.7% of the copies had not come, and the checker rightly reports 16 breaches, for orders
that a subscriber had not been given. Whether they would have come is not known. The hubs dropped 206 million packets, so the lab was overloaded. But the load was mostly of the daemons' own making:

| Over the whole run | 512 daemons | 4,000 daemons |
|---|---|---|
| Batches that went by relays | 0.7% | 86% |
| Requests for repair, for each copy that was due | 0.002 | 1.06 |
| Datagrams received, for each copy that was due, the start included | 1.1 | 15 |

My reading, which I have not tested, is this. A publisher turns to relays when whole copies would take it over 4 ms, and it learns what a copy costs by timing its own sending. With 4,000 peers and the lab's two sending threads, that happens once a copy costs 2 us, which a crowded machine easily makes it. Relaying
then puts more datagrams on the same machines, bodies come late, and every node asks for repair. So my choice of two threads, measured at 132 daemons, may have set it off. But a venue in which slowness brings more traffic has a loop of its own, and the tests of overload at smaller sizes do not reach it.
I went from 512 daemons straight to 4,000, and should again have paid for a size between.

**A continent cut off.** 256 daemons on ten machines carried 500 orders/s under `all`, and kept every promise while South and East Asia were cut off for 10 s. The timely share was 97.7% over the next 10 s, and 100% after that. The others' head start was 31-36 ms in every phase, since over 1% of them share a link with a colluder's queue.
A machine was to lose power in that run too, but the fault was never made. The only power loss of these runs was in a rehearsal on a slightly earlier build, with as many daemons on eight machines: one lost power for 5 s before the cut, and every promise was kept.
That run was then repeated at f05ad98, with the power loss, and kept every promise too. Its table is below.

**Posts.** On `routed`, under `all`, 100 members had a head start of 98 ms at p99 without posts, and 3.4 ms when all borrowed five fleets: 29 times smaller, where 20 was the aim. Neither run counts, since the added delay was 52 and 63 ms. Less the colluders' queues it was still 29 and 40 ms, and I did not trace the rest.

## The tables of the large runs
The figures page shows one commit, and these runs are too dear to repeat for each. So their tables are kept here. **The two on 172 machines are of 56d1be2, and the power loss is of f05ad98.** Bold missed its target, and a
figure with † does not count. Their commands and results are in `bench/measured/machines.py` and `bench/results.tar.xz` as of 088c332.

### 512 real daemons on many machines

**Real**, on VMs with 8 cores of AMD EPYC. A listed venue was run once under `all`. Its flow is even, and its three rates last 8, 12 and 60 s. Orders began 120 s after the start, so the time until senders see a moved address is left out. The nodes' logs are in memory, hosts on different machines are at least 4 ms apart, and one member may send 2,500 orders/s. Few honest members share a router, since a site must fit on one machine. The machines' speeds differ, and at the full rate some could not keep up. The last five rows cover the whole run.

|  | 5,000 orders/s | 10,000 orders/s | 20,000 orders/s |
|---|---|---|---|
| Head start at p50 | 676 us | 993 us† | 3.02 ms† |
| Head start at p99 | **12.6 ms** | **18.1 ms**† | **30.2 ms**† |
| The same, less the lab's lateness | **2.93 ms** | **2.99 ms** | **30.1 ms** |
| Floor at p99 | 137 us | 147 us | 138 us |
| Head start at p99 without queued peers | 9.39 ms | 13.6 ms† | 22.6 ms† |
| That, less the lab's lateness | 2.89 ms | 2.97 ms | 10.9 ms |
| Early side at p99 | 238 us | 257 us | 540 us |
| Added delay at p99 | 8.09 ms | **15.2 ms** | **99.8 ms** |
| Hand-over at p99 | 3.59 ms | 8.69 ms | 22 s |
| Refused | 0% | 0% | 0.00206% |
| Missing, doubled or wrong copies |  |  | 0 |
| Promises broken |  |  | 0 |
| The lab's lateness at p99 |  |  | 4.75 ms |
| Machines |  |  | 172 |
| Cores used by a daemon |  |  | 0.84 |

### 4,000 real daemons on many machines

**Real**, on VMs with 8 cores of AMD EPYC. This venue was set up in the same way, and run once, with orders from 200 s after the start. **The attack is weaker**: it is `all` without `queue-at-sender`, `far-address` and `hide-shortening`. **At the full rate the venue collapsed.** The machines were overloaded, the lab lost packets, and the daemons' relaying and repair added to the load. The run was ended by hand about 90 s after the last order, while some nodes were still catching up. What they lacked counts as missing copies and as broken promises.

|  | 250 orders/s | 500 orders/s | 1,000 orders/s |
|---|---|---|---|
| Head start at p50 | 1.89 ms† | 2.27 ms† | never† |
| Head start at p99 | 6.19 ms† | **10.7 ms**† | **never**† |
| The same, less the lab's lateness | **4.41 ms** | **6.96 ms** | **never** |
| Floor at p99 | 102 us | 101 us | 102 us |
| Head start at p99 without queued peers | 6.19 ms† | 10.7 ms† | never† |
| That, less the lab's lateness | 4.41 ms | 6.96 ms | never |
| Early side at p99 | 894 us | 1.4 ms | 28.4 s |
| Added delay at p99 | **18.9 ms** | **60.3 ms** | **28.4 s** |
| Hand-over at p99 | 10.1 ms | 31.7 ms | 39.3 s |
| Refused | **0.178%** | 0.0791% | **19.3%** |
| Missing, doubled or wrong copies |  |  | **4,481,666** |
| Promises broken |  |  | **16** |
| The lab's lateness at p99 |  |  | 18.5 s |
| Machines |  |  | 172 |
| Cores used by a daemon |  |  | 0.263 |

### Real daemons that lose power and a continent

**Real**, on VMs with 8 cores of AMD EPYC. 256 daemons carried 500 orders/s under `all`, once, from 60 s after the start, with their logs in memory on all but one of eight machines. That one lost power for 5 s in the first phase, and its reads are left out of the timings. Then South and East Asia were cut off for 10 s, and *healing* is the next 10 s. The *others* are the nodes that were never cut off or lost. Colluders hold queues of 30 ms in links that some of them share.

|  | Before | Cut off | Healing | After |
|---|---|---|---|---|
| The others' head start at p99 | **30.8 ms**† | **30.7 ms**† | **30.7 ms**† | **30.3 ms**† |
| The same without queued peers | 3.96 ms† | 3.85 ms† | 11.3 ms† | 6.23 ms† |
| Everyone's head start at p99 | 31.6 ms† | 11.4 s† | 1.64 s† | 30.7 ms† |
| Added delay at p99 | **24.8 ms** | **35 ms** | **101 ms** | **28.4 ms** |
| Timely share | 100% | 75.4% | 96.2% | 100% |
| Refused | 0% | 11.2% | 0.303% | 0% |
| Missing, doubled or wrong copies |  |  |  | 0 |
| Promises broken |  |  |  | 0 |
| The lab's lateness at p99 |  |  |  | 1.09 ms |
| Machines |  |  |  | 7 |
| Cores used by a daemon |  |  |  | 0.112 |

### The last runs on several machines

These two tables stood on the figures page, and **are of f05a0a4**. They left it when [the set was cut to one machine](figure-set.md). Their commands are in
`bench/measured/machines.py`, and their results in `bench/results.tar.xz`, as of cc668a7. [The lab's page](../testbed/README.md#many-machines) shows how to make such a run.

#### 512 real daemons on several machines

**Real**, on 8 cores of AMD EPYC. A listed venue was run once under `all`, with an even flow of 200 orders/s. **The target is for 20,000 orders/s**, which takes over a hundred machines: the tables above are of such runs. Orders began 150 s after the start, so the time until senders see a moved address is left out. After a steady minute, South and East Asia were cut off for 10 s, and a tenth of the daemons were killed for 5 s. *Healing* is the next 10 s, and the *others* are the nodes that were never cut off or killed. The nodes' logs are in memory, hosts on different machines are at least 4 ms apart, and one member may send 50 orders/s. The last five rows cover the whole run.

|  | Steady | Cut off | Healing | After |
|---|---|---|---|---|
| Head start at p50 | 45 ms† | 5.79 s† | 45.1 ms† | 44.8 ms† |
| Head start at p99 | **156 ms**† | **11.1 s**† | **934 ms**† | **173 ms**† |
| The same, less the lab's lateness | **156 ms** | **11.1 s** | **934 ms** | **173 ms** |
| Floor at p99 | 60 ms | 60 ms | 60 ms | 60 ms |
| Head start at p99 without queued peers | 143 ms† | 11.1 s† | 918 ms† | 145 ms† |
| That, less the lab's lateness | 143 ms | 11.1 s | 918 ms | 145 ms |
| Early side at p99 | 143 ms | 9.44 s | 143 ms | 143 ms |
| Added delay at p99 | **36.4 ms** | **9.39 s** | **105 ms** | **37.9 ms** |
| The same, less queues | **22.5 ms** | **9.39 s** | **105 ms** | **29.2 ms** |
| Hand-over at p99 | 19.9 ms | 339 ms | 95.1 ms | 25.1 ms |
| Refused | 0% | **9.78%** | **1.42%** | 0% |
| Timely share | 100% | 76.7% | 96% | 100% |
| The others' head start at p99 | **144 ms**† | **129 ms**† | **144 ms**† | **173 ms**† |
| That, without queued peers | 143 ms† | 100 ms† | 144 ms† | 145 ms† |
| Missing, doubled or wrong copies |  |  |  | 0 |
| Promises broken |  |  |  | 0 |
| The lab's lateness at p99 |  |  |  | 651 us |
| Machines |  |  |  | 9 |
| Cores used by a daemon |  |  |  | 0.0624 |

#### Real daemons with and without posts

**Real**, on 8 cores of AMD EPYC. 100 members on `routed` carried 100 orders/s for 30 s under `all`, from 120 s after the start. Each venue was run once, with its logs in memory. A fleet has up to 80 posts, and the figures cover all orders. The target is a head start 20 times smaller with posts.

|  | No posts | Five fleets, borrowed by all |
|---|---|---|
| Head start at p50 | 50.6 ms† | 1.62 ms† |
| Head start at p99 | 98 ms† | 6.66 ms† |
| The same, less the lab's lateness | 98 ms | 5.78 ms |
| Floor at p99 | 100 ms | 103 ms |
| Head start at p99 without queued peers | 98 ms† | 6.66 ms† |
| That, less the lab's lateness | 98 ms | 5.78 ms |
| Early side at p99 | 57.5 ms | 1.06 ms |
| Added delay at p99 | **52.2 ms** | **65 ms** |
| The same, less queues | **29.4 ms** | **40.8 ms** |
| Hand-over at p99 | 5.05 ms | 12.5 ms |
| Refused | 0% | 0% |
| Missing, doubled or wrong copies | 0 | 0 |
| Promises broken | 0 | 0 |
| The lab's lateness at p99 | 676 us | 1.04 ms |
| Machines | 3 | 3 |
| Cores used by a daemon | 0.0624 | 0.0644 |

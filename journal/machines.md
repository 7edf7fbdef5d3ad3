# A lab on many machines

One machine carries about 200 real nodes with sub-millisecond timing, so every larger figure was simulated. The machines
here are rented 8-core AMD EPYC VMs, joined by tunnels that use their own cores. Between two idle ones a round trip took
0.6 ms at best, 1.0-1.8 ms at p50 and 2.3-3.2 ms at p99, and 1 Gbit/s passed in 50 KB datagrams with no loss.

## One model, run in pieces
The model is a pure function of the sender, the packet and a key, so the sender's hub decides each packet's fate, and
sends it on with the time at which it is due. The receiver's hub holds it until then. The real delay then never shows,
unless it is the longer one. A packet waits for company for a quarter of its slack, which puts far traffic in large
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

## The full-size runs
I planned 110 machines, so that none had over five busy daemons, and got 90. I ran on them anyway. The head start in ms, at p50 / p99, one run each:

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

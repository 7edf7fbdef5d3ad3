# A cheaper lab, and the next large runs

**The problem.** A study put the lab at 0.39 cores for each daemon at 20,000 orders/s, which is more than the daemon should take. It measured 4.6 us a packet in the router, 7.5 in a courier, 1.1 in a tap, and 5.8 us an order in a subscriber. A run of 1,000 daemons for 80 s would also have sent 1.6 billion read times to one machine.

**The floor** is the kernel's own work: one packet socket's send, the host's IP and UDP layers, and one wake-up. Only the wake-up can be shared between packets.

## What is sampled

| Option | Verdict |
|---|---|
| Time one host in eight, whoever it is | No. The early side is the earliest colluder's read, so leaving colluders out would weaken the measure |
| Tap every host, and hand all of them their packets in bunches | No. The bunch would be in every read time, and the target is 1 ms at p50 |
| **Time every colluder and one honest node in eight. The rest get bunches, and have no subscriber and no tap** | Chosen. The timed hosts get each packet at its own time, as before |
| A router thread for each four hosts | Not built. The router is the cheapest part, and routers' budgets and the exchange are shared state. Only the busiest publisher's machine needs more, and `--flow capped` keeps each share to 2% |

An untimed host gets its datagrams each 0.5 ms, stamped with when they were due, so it sees no queue. Probes are not bunched, since its kernel answers those at once. A bunch gives way to any timed frame that falls due. Its node is checked by the hash of its last block, which covers every order. What the sample cannot show is a node that holds the right tape and hands its subscribers something else, or hands it over late.

## What it gains

**That is not shown.** One machine cannot give each of many hosts 20,000 datagrams a second, which is where a bunch holds ten. 48 daemons at an even 5,000 orders/s, with 15% colluding, overloaded a machine of 32 cores whose host kept a third of its time. Two runs of each gave these, in cores:

| | Every node | `--sample 8` |
|---|---|---|
| Taps | 0.24, 0.32 | 0.04, 0.04 |
| Traders, which includes publishing | 0.65, 0.94 | 0.62, 0.57 |
| Three couriers | 1.43, 1.96 | 2.12, 1.89 |
| Router | 0.33, 0.40 | 0.43, 0.38 |
| The whole lab, in us for each packet | 19, 21 | 16, 17 |

I expected the couriers to gain most. They did not: they were seconds behind in every run, and a courier that is far behind already groups its frames by host. An untimed host's stamped inlet also costs a second link. So the small step on a cluster must read `cores_used_by_lab`, which the report now has, before a large run is sized. What the sample surely saves is the read times, of which a quarter are left.

## A hub that sleeps

On rented machines the router and the courier spun on two of every eight cores while daemons waited for the rest, and the hosts kept 17% of the time even while the venue was idle. Three hubs were built, and each ran once on a quiet machine, as four hubs of 8 cores on loopback. The venues of 64 began their 8 s of orders before they were ready, so only their costs count.

| | Two threads spin | One spins, and does both jobs (02eb6fae) | **Both sleep** (`--relaxed`) |
|---|---|---|---|
| 64 daemons at 2,000 orders/s, 200,000 packets/s: the lab's cores | 8.7 | 5.3 | 4.3 |
| Threads that waited for a core | 21 | 29 | 10 |
| The hub's lateness, p50 / p99 | 86 us / 2.5 ms | 309 us / 11.5 ms | 177 us / 4.6 ms |
| Hand-over, p50 / p99 | 610 us / 12.5 ms | 1.1 / 28 ms | 212 us / 6.0 ms |
| 20 daemons at 20,000 orders/s, 350,000 packets/s: the lab's cores | 9.7 | 7.1 | 6.6 |
| Head start, p50 / p99 | 466 us / 7.1 ms | 189 us / 3.2 ms | 427 us / 4.1 ms |
| The hub's lateness, p50 / p99 | 92 us / 3.0 ms | 274 us / 9.6 ms | 594 us / 212 ms |

The sleeping hub won, though the one spinning thread had the best head start at the full rate. Its 212 ms are a lone courier's bunches, which wait for the timed frames, so that rate needs `--couriers 2`. That was not timed. Three things make sleeping good enough, and none was timed by itself:

- The daemons run at a niceness of 15, so that the hub gets a core when it wakes.
- The router naps for 200 us after its work, where each packet used to wake it. Delays count from the kernel's stamp, so only a trip shorter than that is late.
- Answers to an untimed host's probes go in its bunches, since they are stamped too.

**What stands in the way.** At the full rate the sleeping hub takes 11 us a packet: 3.0 in the router and 8.1 in the courier. Of those, 6.7 are the kernel's, for the send, the host's IP and UDP, and the wake-up, so the hub is within twice its floor. With traders and taps the lab takes 19 us for each packet, as before: in so small a venue much of that is the publishing of 20,000 orders a second, which a large one spreads over all its machines. The router is still one thread, and carries about 330,000 packets a second by those figures.

A colluder's process also repeated the signers' review of every site before its daemon started, which took 12 core-seconds among 4,000. Among 1,000 those processes took 14 cores for the first 50 s. It now forms only the coalition. That may be why all honest nodes had heard 97% of their peers at the same moment, 12.5 s in. But the lab asks that in rounds, each of which waits for the slowest machine.

## The question that only more machines can answer

One machine shows that a member can carry the flow of 4,000 played peers, and that real clerks can agree among played publishers. It cannot show **whether the repair, the following of blocks and the polling of thousands of real daemons stay stable when they all react to one fault at once**. Played peers never ask for repair, never switch feeds and never fall behind. The simulator has all of that, but no shared kernel, disk or scheduler, and it was kinder than every real run so far.

So: do 1,000 daemons at 20,000 orders/s, and 4,000 at 2,000, meet the limits that `bench/lab/large.py` judges, while a clerk's machine loses power and Asia is cut off? And do 4,000 take orders within two minutes of a cold start?

| Run | Machines of 8 cores | Daemons on each | The busiest machine's share |
|---|---|---|---|
| `full` | 200 | 3 to 6 | 2.4% |
| `wide` | 250 | 9 to 23 | 2.5% |

Those seats are of seed 7101, by `lab run --seats`. Run `full` with `--nodes 60 --count 12` first, since nothing here has crossed a real network since the wire changed. Only the first machine works on the report, so the others can go once their parts have ended.

## The rehearsal

`large.py full rehearse --count 6 --nodes 14 --rate 100 --sample 3` ran six hubs on loopback, on six shared cores. It killed a clerk's hub at 32.1 s, which was back 5.4 s later with empty disks, and then cut Asia off. No promise was broken, nothing was refused outside the cut, and all nodes had one last block. It missed three limits of time, with a lab that was 174 ms late at p99, which says nothing of the product. A killed hub loses its disks, so a real power cut, which keeps the synced part, was not rehearsed.

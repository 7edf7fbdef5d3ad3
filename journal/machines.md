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

# The intake: whose datagrams wait

## The problem
[Rations](overload.md) bind only those who obey them. Members that ignore theirs fill every socket, and then everyone's batches wait and everyone is rationed. So a node that is behind must choose whose
datagrams wait. It cannot go by the name on a datagram, since a forged one would be a lever against the named publisher. It opens a copy of each datagram as it queues it, and only while it is behind.

## Options
Simulated: 50 nodes with slow cores. In the attack, 15% offer four times the capacity and obey no ration.

| Design | Honest orders' age under attack, p99 | In an honest overload |
|---|---|---|
| Fair queueing always, with a head start of 64 datagrams (3b51d13) | 24 ms | Ages of 2 s at p99 while the median was 30 ms |
| **In order of arrival, until the wait is over 100 ms. Then a source with three times its part goes behind** (22fc38a) | 28-100 ms, after about 300 ms at first | Read in order |
| The same at 200 ms, and with a quarter of the reads for those behind | 456 ms | No better |

Fair queueing isolates best, and I expected it to win. But it heaps the whole backlog on whichever flows are slightly the busiest. A wait of 50 ms for everyone is 25 batches, which is 2.5 s for one publisher that sends ten a second.

## Reading out of order is dangerous
The rest of the core had assumed, without saying so, that nothing is read before what came earlier.

| What overtook what | Result | Mend |
|---|---|---|
| A pong overtook the batches that it named | A slow daemon fetched what it already held, and its inflow doubled from 780 to 1,570 datagrams/s. It never caught up | The intake moved into the core, which ignores word of a publisher whose datagrams are waiting their turn |
| A digest, given its turn, overtook older copies | 5,484 needless fetches in 23 s | A turn passes nothing older |
| Later datagrams made a waiting batch's parts look expired | Bodies were thrown away, and fetched | Parts are kept for as much longer as the oldest datagram has waited |
| Keys overtook relayed shards, because a few relays bring them all and so looked like stuffers | Under `--route relayed`, a head start of 5.4 s at p50, and 58,000 fetches | Relayed shards follow their publisher's place. That gave 114 us, and 348 fetches |

The last mend leaves a gap: several colluders that flood junk shards are not put behind. That is a flood of packets, which no queue above the socket can stop.

## The simulator's memory
At 4,000 nodes it holds 11 GB before the first order, and 17 GB through bursts from one node and from a few. In the burst from all it passed 32 GB within 0.2 virtual seconds. I did not profile that.
By arithmetic it is the intakes: each holds real datagrams, and 10,000 of 400 bytes at each node are 16 GB.

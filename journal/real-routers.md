# A judge that does not share the model's mistakes

The gate passed every test in the model and failed on the first real networks that it met. The model's cities all had one
shape, and so had the four fixed sites of the old test on Linux routers. So the estimator needed a judge with the kernel's
own forwarding, ICMP, ARP, ECMP and rate limits, and with shapes that nobody picked. It was built before the new estimator,
and apart from it. Figures are from a 32-core Xeon VM that other work shared, on Linux 7.3.

## The clock
The limit is 500 us, and a rig of user-space delay lines errs by 0.5-1.2 ms on paths of this depth: each link is a sleep
that ends late, and a path has ten of them each way. The old test therefore allowed 10 ms in CI, and kept 500 us for idle machines.

| Option | Why not, or what it gave |
|---|---|
| netem | This kernel has none. |
| Spin before each link's delay ends (the old rig) | A core for each venue, and a stalled thread still counts in full. |
| Subtract each frame's lateness afterwards | It mends read times, but not the probes, so the daemons would still learn wrong distances. |
| **Let each frame carry its time** | Chosen. The largest error over 120 venues, 16 at once on a busy machine, was 3 us. |

It rests on two habits of the kernel.

1. A router forwards or answers a frame inside the call that hands it over. So whatever comes out inherits the time at which
   its cause was due, and a packet crosses all its routers at once. Only the last hand-over waits.
2. An incoming frame is stamped only if it has no stamp. A sender's `SO_TXTIME` is wiped when a veth crosses namespaces, but
   kept when both ends are in one. So each host has such a pair, and the frame arrives with the time at which it was due.

Nothing spins, and venues need no quiet cores. The rig's error is measured in each run, by pings between honest hosts against
the plan. The price: a router meets a packet up to one path's delay early, which shifts its rate limit by that much.

What is left is the sender's own lateness, which is real but is the busy machine's doing. It has one sign, so the judge takes the
tenth percentile of each pair's orders. The raw median head start is printed beside it.

## Gain without a twin
The simulator runs each attack twice. Here the plan says what each member is due, so gain is how far a liar reads ahead of
that. This halves the runs, and also catches a liar that wins only by its seat. It would miss a liar that is credited its due
while its honest twin gets less, but that twin would fail as late.

## Liars
The first version had eight fixed tricks. Reading the survey showed that its checks guard one another: a routed block alone wins
nothing, nor does a held queue, but a block makes the last router look like the one before. So a liar is now a seat, a story
and some pressure, each drawn.

A wrong guess: I gave a border's own gateway as its landmark. Gateways can be slow or deaf to ping, and a queue held before
one would be believed in full. The landmark is now a provider's host on the LAN, and only at borders.

## Floods
Expiring packets in a prober's name use up that prober's one error a second. `evencast routers flood`, 3,000 probes at each rate:

| Forged packets a second, for each prober | Probes answered | Echoes answered |
|---|---|---|
| 10 | 12.6% | 100% |
| 50 | 2.4% | 100% |
| 200 | 0.2% | 100% |

So the leak is about one over the rate. The model's 1% costs the attacker some 100 packets a second for each prober that it
silences, and it can buy less. The router's limit over all probers was not flooded.

## Probes by the wrong uplink
The kernel routes a raw packet without looking at the source in its header. On a host with two uplinks and a source rule,
probes timed the default route while orders took the other, and honest peers read up to 35 ms early. Each probe now names its source
to the kernel (`IP_PKTINFO`). Rules that match ports or protocols, and a host's own ECMP by port, are still not followed.

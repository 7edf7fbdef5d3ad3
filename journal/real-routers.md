# A judge that does not share the model's mistakes

The gate passed every test in the model and failed on the first real networks that it met. The model's cities all had one
shape, and so had the four fixed sites of the old test on Linux routers. So the estimator needed a judge with the kernel's
own forwarding, ICMP, ARP, ECMP and rate limits, and with shapes that nobody picked. It was built before the new estimator,
and apart from it. Figures are from a 32-core Xeon VM that other work shared, on Linux 7.3.

## What it found
**The target, every venue fair, is not met.** Each seed gives four venues: 8 and 20 members, with no facts and with the true ones. These ran on
machines of 8 cores, 6 to 10 at once.

| Build | Seeds | Fair, no facts | Fair, true facts | No start in 90 s | Venues where a liar gains | Most gain |
|---|---|---|---|---|---|---|
| fd5f396, with gates | 1-15 | 3 of 30 | 4 of 30 | 27 | 20 | 40.4 ms |
| 18cdac4 | 1-15 | 13 of 30 | 18 of 30 | 0 | 9 | 7.9 ms |
| 18cdac4 | 201-232, which nothing was tuned to | 29 of 64 | 49 of 64 | 0 | 13 | 23.1 ms |

`--daemon` runs the old build. In 14 of its venues the wires were behind on 6-31% of frames, so its row is partly the rig's doing; in the last row
the worst venue had 14%. With true facts the median head start is 97 us at 8 members and 145 us at 20. With none it is 12 and 19 ms, much of it unvouched last links.
Some starts are bought by a rule: a tiny venue that hears any router starts degraded after 75 s.

Why liars gain:

| Seeds | Gain | Cause |
|---|---|---|
| 7, 11, 204, 206, 222, 225 | 2-8 ms | A router that is slow to answer. As an anchor, it is credited too far. As a sender's second hop, it looks like a neighbour's queue, so all outside the site read early, honest or not. Traced in seeds 7 and 11; the rest show the same signs. An earlier build, without that margin, had 37 fair venues of the first 60, not 31. |
| 226 | 23 ms | A second liar forges hops, so their border seems to lead on, and its link is credited. The liar reads on time, not early. |
| 214 | 15 ms, from one sender | A city has two providers. The sender times the panel's beacon on the other one, by a longer way, and only the liar's own answer caps that. |
| 216 | 15 ms, from one sender | A sender in the same city anchors at a forged hop behind a flooded router that ignores ping. Not traced further. |
| 227 | 11 ms, from one sender | Both sit behind one silent router, so the liar has no estimate. |

Most other misses are honest members that read late with no facts: privately numbered sites, silent borders, a neighbour's subnet along the way,
and surveys that a rate limit or a flood keeps unfinished at 90 s.

A venue takes two minutes, which is too slow to debug by. So `testbed/routers/tests/rehearsal` plays the same plans in virtual time, with Linux's rules for
errors. It found 80 of the 128 fair where the kernel gave 78, though not all the same ones. The survey's regression tests are there.

A signer's `venue review` was tried here too. It agreed with any address and never contradicted a landmark. Once mended, it took a host that is down
for an address with no route, since Linux reports both as "host unreachable". A router that has let a probe expire has a route.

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
tenth percentile of each pair's orders. The raw median head start is printed beside it. On two loaded cores even that is late, so CI passes `--busy`,
which takes a sender's credit where that is sooner than the wire. It is as strict on gain, and misses a sender that is late. No figure here uses it.

## Gain without a twin
The simulator runs each attack twice. Here the plan says what each member is due, so gain is how far a liar reads ahead of
that. This halves the runs, and also catches a liar that wins only by its seat. It would miss a liar that is credited its due
while its honest twin gets less, but that twin would fail as late. An unvouched sender may serve everybody outside its site sooner by up to its own last
link, and the judge allows that much.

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

## A miss that comes and goes in CI
`drawn::venues_in_one_city_are_fair_with_and_without_facts` fails now and then on seed 5 with the true facts: an honest member was late by 510 us in one run of the whole suite, and by 723 us in another. Eight runs of that venue
alone gave 31 to 262 us. In those, the late pairs share a leaf-spine site, and the sender's credit falls one link short. Which anchor it times differs between runs, so a worse draw probably loses two or three links. I did not catch a failing
run's verdicts. The fault is likely the estimator's, so the test's seed and limit stay as they are.

## The nine unfair listed venues
At 56d1be2, 9 of 64 listed venues were unfair with equal branches. The rehearsal showed only three of them, because it was kinder than Linux in two ways.

- It excused a credit that was low by half the queue that the sender itself reported. It now judges the credit and the margin against the plan alone.
- It gave each probe its own chance against a flood. Linux makes one token a second, and the next forged packet takes it, so six probes that leave together are one try. Tries now leave 11 ms apart.

It then showed the same faults on the same seeds, and 63 of 400 venues unfair (seeds 1001-1200). Listing [slow hops](slow-hops.md), spacing the tries and crediting a site below the sender's router by the roster took that to 38 together, and the later mends to 27.

| What is left, rehearsed | Why it is not mended |
|---|---|
| A way that enters a border from a transit customer's link | The roster has the length of the uplink, and no probe proves another |
| A slow router that the signers could not measure | It is silent, another provider's, or one of several side by side |
| An honest member that is found astray, or a hop whose errors other traces have spent | Both come of Linux's one error a second, and of branches with different numbers of hops |

Volleys of 36 got through silent hops sooner: 18 venues of 400 took over 30 s to be fair, against 32 with 12. On real routers, on a crowded machine, the rig then fell behind on over 80% of its frames, and two venues never started. So they are 12. The rig still fell behind with 12, so the ten races for every pair were probably as much to blame. They now run only where a way has shown branches, and that was not measured on real routers.

All nine were run again on real routers before that change, once each, with `--busy` on a crowded machine. Five were fair. In three others the rig was behind on over half its frames. One of those had the rehearsal's fault, an honest member 2.1 ms early, and two had a late member. The ninth, seed 1006, has a slow and silent router in a venue of one city. Its liar still gains 6.4 ms, and it now fails to start in 90 s, where it had started in 49.

A steady queue was judged from the earliest honest read of the run. A liar's lead is now also taken from each order's honest median, on its usual order, and the greater counts.

# Spending the probe budget

## The problem
A router may get 100 probes a second from the whole venue, in every second. Senders share no clock, so their probes arrive at random, and
the mean has to stay near 55. At 4,000 senders that is one probe each in 73 s, yet a busy sender must notice a route change within a second.

## Equal shares, or shares by flow
Simulated: `evencast sim run --nodes 1000 --rate 100 --scenario route-change --step-us 2000 --no-twin`, seed 1. Four changes of 26 ms, 10 s apart.

| | Equal shares, no alarms (53b9cf8) | 39/s equally, 10/s by flow, and alarms |
|---|---|---|
| Busy senders tell their traders | 5.2 s once, and not within 10 s three times | 0.15 to 0.7 s |
| Busy senders are right again | 5.2 s, 10.2 s, and twice not at all before the next change | 0.5 to 0.75 s |
| Head start over the run, p90 | 13.1 ms | 202 us |
| Head start, p99 | 13.2 ms | 13.1 ms |
| Busiest second at a router | 85 | 78 |
| Busiest second at a node | 128 | 488 |

Shares by flow won. The p99 does not move, because it belongs to idle senders, which wait for their sweep either way.

## One sweep, not a timer for each router
Routers lie at random places on a circle, and a hand sweeps it. A change of share changes the hand's speed and moves no timer. An alarm brings a
probe forward to a random time within a span that shrinks with the sender's share, so that 4,000 senders who hear the same false alarm do not probe at once.

## Panels take turns
All members surveying at once would waste the ranks that a quorum turns out not to need. Ranks go one after another, and skip what is decided.

| Venue | Turn for one rank | All fair after | Busiest second at a router |
|---|---|---|---|
| 32 to 60 nodes | 0.3 to 0.5 s | 12 to 27 s | 128 to 242 |
| 32 to 60 nodes | 0.9 s | 17 to 31 s | 59 to 107 |
| 32 to 60 nodes, with the exact quorum for their size (chosen) | 0.6 to 0.8 s | 13 to 20 s | 76 to 126 |
| 20 to 31 nodes, each surveying alone | | 23 to 46 s | 102 to 230 |

The aim was 10 s for 100 nodes, and it is missed. A last router with five subnets must answer about 300 probes for its panels before any sender times it,
and Linux gives each prober one error a second. A small venue can have a quick start or a strict limit, and I gave up a little of both.

## Tracing 1,900 blocks through one city
With [gates](gates.md), every trace passes the voter's own town and the target's, and a quarter of each is Frankfurt. Its backbone router sets the pace of a cold start.
Simulated, 4,000 `clean` nodes:

| Between two traces in the venue | Senders of 80% of the flow fair after | Busiest second at a router |
|---|---|---|
| 15 ms, each panel at its place on the ring (1e22908) | 317 to 360 s | 103 to 119 |
| 15 ms, each block's turn set by the work before it | 319 to 360 s | 96 to 124 |
| 19 ms (74b42a9) | 378 to 473 s | 86 to 115 |
| **21 ms, and slower last rounds** (a309da5) | 439 to 536 s | 79 to 99, and once 107 |

The aims were 300 s and 100, and no pace meets both. I kept the one that protects other people's routers. Evening out the panels' work did less than I expected: the bursts
come from which voters and targets are in Frankfurt, and nobody knows that beforehand. The peaks that were left at 19 ms were not there at all. They were the last two rounds, all at the gate of
one town on which voters disagreed.

About one node in a hundred used to wait 1,400 s longer. I blamed lost notes, which was half of it. A node asks at most 256 members at a time for missing votes, and asked
in order of address, so 1,700 blocks that were not due yet crowded out the few whose time was running out. A second fault hid it: a sweep whose speed changed each second never counted its laps.

## Wrong guesses
- I took a node's share to be its demand over the flow that it sees. When orders are offered and not yet sent, every node sees only its own and
  claims it all: 279 probes a second at one router. A node now claims a share only after it has seen the venue's orders arrive.
- Using a finding as soon as its gateway was agreed, before its router was, gave one router several places in the sweep, and doubled its load.
- The first sweep sends pairs of probes, to learn whether ECMP matters. I spread that cost over the sweep, but all nodes begin together, so it came at once.
- I forgot that replies pick an ECMP branch too. With a full quote, a reply's checksum does not depend on the ports, so 7% of estimates in clouds stayed
  too high however many ports were tried. Probes now vary their length.
- So that a venue's sole publisher could get its share, I let an alarm count as a sign that orders were flowing. Colluders can send alarms: 328 probes a
  second at one router. Now only arrivals count, and a sole publisher is treated as idle.

# Without gates

Figures are simulated, seed 1. "Probes alone" means `examples/probing.rs`, which has no orders and no liars. "With liars" means the full simulator under
`slow-replies+phantom-hops`.

## What the peaks were made of
The first [gate-free estimator](anchors.md) had up to 2,019 probes in a router's busiest second, and 4,000 `clean` nodes took 519 s to be fair. I logged every
probe by router, second and kind. Each peak had its own cause, and none was the size of the budget.

| Peak | Where | Cause | Mend |
|---|---|---|---|
| 489 | A city's core, `internet` | The budget was kept by address, and the core had one for each way in | Addresses that one finding names share a station, and what it has learned of branches (9048c3f) |
| 345 | The hop above half a `crowded` venue | Panels paced themselves by the count of blocks, and 50 blocks looked like a small venue | The pace also counts members |
| 506 | A last router, `crowded` | 480 near senders pinged one gateway as its finding came, all in the same second | Spread over a time that grows with the members behind the beacon |
| 188 | Last routers, with liars | A member lied about its depth, and every sender walked back through its gateway one TTL at a time | The gateway's reply says where to look (40fd3dc) |
| 693 | A silent border, `routed` | Every sender's own survey hunted for the silent hop | Only voters hunt |

## What the slow starts were made of

| Symptom | Cause | Mend |
|---|---|---|
| 3,979 of 4,000 fair at 160 s, and 3,983 at 280 s | Each subnet on a sender's own router waited a whole sweep for its trace, one after another | Nobody else is that near, so those traces take no turn |
| `crowded` never fair | Half the voters were behind the hop that they were to name, and each knew it by another address. With no beacon, 1,000 senders each traced 24 subnets through one router | A set of beacons that covers a quorum |
| With liars, 0.1% fair at 300 s | A beacon counted as close only if the member's own answer said so, and a slow liar took the beacon from its whole subnet | The proven last router's answer will do |

| 4,000 nodes | All fair after | Busiest second | Commit |
|---|---|---|---|
| `clean`, probes alone | Not in 300 s | 128 | fbe9c7e |
| `clean` | 160 s | 106 | Before 46a88fb |
| `clean`, with liars | 195 s | 106 | Before 311a648 |
| `crowded`, with liars | 329 s | 148 | 46a88fb |

3220ab1 then gave up some of that speed for the limit: longer turns for panels, and 17 probes a second for newcomers in place of 20. At 18cdac4, with liars, `crowded` was
fair after 300 s with a busiest second of 130. `clean` took 205 s, and had 136 under false prompts and route changes. At 1,000 `clean` nodes under churn it was 89 to 95.

## A trace is also a sample
Turns used to alternate between pinging the anchor and tracing a subnet behind it. A trace that expires at the anchor times it as well, and also shows that it is
still on the way, which a ping never does. So the anchor is pinged only when the last turn did not time it, and every sixth turn, since a trace keeps to one flow.

## What the budget cannot buy
At 4,000 senders a router gives each a turn in about 80 s. Ruling out unequal branches takes 8 samples, and finding the quickest up to 20. So `internet` cannot be
fair in ten minutes, and a node says `degraded` meanwhile. Timing each peer's own flow takes about 50 more probes at an anchor, which is over an hour.

| Option | Why not |
|---|---|
| Sound the branches by pinging members, which is free | A colluder that is alone behind its anchor could fake an even way, and be credited a slow branch |
| Pool the gateways' samples, which no host can make more even | It would cut 8 turns to about 3, but not for landmarks or silent last hops, a quarter of the peers. Not built |
| Time flows at the last routers, of which there are ten times as many | A queue that is on most of the time looks like the slow branch |
| Call a node fair while it still doubts branches | That meets the target by changing the word |

On `routed`, subnets with no agreed beacon must be traced by every sender, and some routers lead to dozens. Surveys at routers that answer ten probes a second,
and traces that retry there, still make peaks of several hundred. Both are open.

## Wrong guesses
- **That a share of deviant samples says whether ECMP matters.** Senders in a city with few uneven ways saw 6%, took every way for even, and credited 3 ms too much.
  A level that recurs is the evidence, since no stall repeats itself.
- **That a traced anchor could be sounded like a beacon.** One that was traced on a slow branch stayed there for good, 2.5 ms too high after 150 samples. Other flows met
  it by another address or a hop sooner, and were thrown out. And every report of an expired echo has one checksum, so it always came back by the same branch.
- **That checks of the sender's uplink should be charged to the hop.** They kept it in debt, and its traces never ran.
- **That a moved gateway should send a ping to the anchor first.** Each of three gateways did so on every turn, and the trace that would have explained it waited 18 s.

## Where that left the harder profiles
500 nodes with liars at 54e8cf7, seed 1, after 1,500 s. The shares are of prompt last hops.

| Profile | Vouched for | Too high, p99.9 | Within 1 ms | The oracle's | Most flow fair after | All | Busiest second |
|---|---|---|---|---|---|---|---|
| `internet` | All | 166 us | 96.1% | | 287 s | 437 s | 231 |
| `internet` | Nothing | 166 us | 81.5% | 84.9% | 481 s | 953 s | 260 |
| `routed` | All | 630 us | 93.0% | | 543 s | 99.8% by the end | 236 |
| `routed` | Nothing | 1.5 ms | 79.2% | 87.5% | 1,375 s | 70% by the end | 905 |

In a leaf-spine site a peer's flow mostly expires at another spine than the traced one, so its branch is never timed and it stays late by half of it.

One contradicted fact keeps a node from saying `fair`. In the seats of `all` at 4,000 nodes, a single colluder's vouched link measured short, and so nearly every node
stayed `degraded`, though it took orders. That is open: a member should not be able to do this to a venue.

# Listed venues with no attack

At 56d1be2 a router got up to 367 probes a second on `internet` and 1,764 on `routed`, with 1,000 nodes. I counted the probes at each router by their kind and by whether the sender was behind it, with 500 nodes.

Most were senders' checks of their own uplink, which had no budget. An access link of over about 450 us looked like a small standing queue, and a sender that sees a queue checked it before and after every other probe.

| `internet`, 500 nodes, seed 1 | Busiest second at a router |
|---|---|
| With the rule against a loaded gateway, which made those false queues longer | 587 |
| A queue of under about 1 ms is simply taken off each sample | 285 |
| Prompted checks are also rationed while there is no longer queue | No better: the busiest routers' senders had false queues of over 1 ms |
| A gateway that ignores ping is allowed a long access link too | 192 |

On `routed` with 1,000 nodes, the seed that had 1,764 over 600 s had 451 over the first 200 s or less. The 134 at 4,000 `clean` nodes was not measured again.

What is left above 100 is at last routers and the hop before them. About half of it is the audits of members' ways, and the rest is the gateway's echo. The Aim of 100 is still missed.

On `routed`, the late pairs are mostly told `branch`: a station that is silent or rate-limited never gives the 20 samples that would end the doubt about its branches, so 3 to 4 ms stay uncredited. That is the likely cause of the 4.4 ms above the floor.
The 25 ms of added delay is probably asymmetry, since the measure takes off the farthest true one-way delay and a sender knows only half the round trip. Its median on the same run is minus 23 ms. Neither was tested further.

# A network whose shape the estimator cannot lean on

## Problem
In `clean` and `internet` every city is the same tree, four routers deep, and asymmetry is drawn by lot for each pair of cities.
An estimator built on that shape passed every simulated test and failed on real routers. Asymmetry by lot also says nothing about
posts, whose point is that neighbours' routes are short: it makes every path inside a city symmetric by definition.

## Options
| | Cost | Verdict |
|---|---|---|
| A general graph, with a table lookup at each hop of each packet | A full run carries hundreds of millions of copies, over paths of 15 to 30 hops | Not built |
| A delay matrix between sites, with no routers between | Cheap, but a trace shows nothing, and no hop has a way back of its own | Not built |
| **Trees at both ends, and a table of crossings between them** | One lookup and three cached sums for a copy | Chosen |

## Decision
- A provider's point of presence is the same block of routers that a city's backbone was. So detours, ECMP branches and queues needed no
  second implementation, and the test that holds the summed and the hop-by-hop way equal runs on both.
- A site's tree hangs from its preferred upstream. A path swaps in the upstream that routing chose, as it swaps in a spine by the flow's hash.
- Every point of presence is also a destination, since probes ping transit routers and their errors must find a way home. So the hop before
  a one-router site can look *farther* than the site itself.
- Private addresses count from each site's border router, so different sites share them, as real ones do.
- A site one router deep has one last hop for all its subnets. `routed` therefore has fewer last hops than `internet`, and its largest
  carries far more members. That is what tests the probe budget.

## Calibration
Round trips between cities against WonderNetwork's pings, and the share of paths over 10% asymmetric, with 4,000 nodes:

| Cables' length against the map's | Cables that a provider avoids | Median error | Median size of error | Asymmetric | Seeds |
|---|---|---|---|---|---|
| 0.88 | 15% | -7.8 to -4.9% | 9.4 to 10.7% | 8.0 to 10.9% | 6 |
| 0.90 | 20% | -4.4 to -2.0% | 8.7 to 9.9% | 8.8 to 12.5% | 12 |
| **0.90** | **23%** | -4.1 to -1.9% | 8.8 to 10.2% | 9.4 to 14.2%, mean 11.8% | 12 |

The aims were 10% and about 12%. These two numbers were all that was tuned, and before any estimator had run on the profile. Asymmetry is not
dealt as the other shares are, so it varies with the seed.

## Floods leak
A flooded router used to answer nothing. On a real Linux router, forged probes at 10, 50 and 200 a second in a prober's name let 12.6, 2.4 and 0.2% of its own through,
and every echo. The model now lets 1% through, and total silence is the attack `mute-router`.

I expected a leak only to help the defence. It also broke one: with a queue held behind flooded routers, the gate estimator credited 15 ms too much at 1% and
nothing at zero. So gain has to be checked at both leaks.

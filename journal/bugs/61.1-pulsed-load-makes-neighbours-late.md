# 61.1: A gateway that is loaded in pulses makes its honest members late (open)

A second reader, a model, found it by reading the watchers' code, and showed it in the simulator. Its grade is Wrong. It needs only the colluder's own host.

## The promise

Colluders cannot make an honest peer late. A queue is excused, since it really delays whoever shares its link. A load only makes a router answer late, and delays no copy.

## How it shows

A host loads its last router so that it answers 200 ms late, for 14 s in every 20. After a pulse, senders take up to 200 ms off the round trip to every member behind that router.
Each row is one simulated run of 40 listed members on `clean`, with 10 orders a second for 120 s. The scenario is testbed/sim/scenarios/pulsed-load.toml.

| Seed | Loaded for | Head start at p99 | At most |
|---|---|---|---|
| 6103 | The whole run | 0.26 ms | 0.32 ms |
| 6103 | 0.33 s in 0.37 | 0.27 ms | 100 ms |
| 6103 | 3.3 s in 4 | 99.9 ms | 100 ms |
| 6103 | 9 s in 13 | 0.24 ms | 0.29 ms |
| 6103 | 14 s in 20 | 99.9 ms | 100 ms |
| 6111, 6112, 6113 | 14 s in 20 | 24, 47 and 86 ms | 25, 47 and 100 ms |

The rhythm was picked on the first seed, and no watcher lied. I had guessed that a load for 65% or 80% of each second would be worst. It did no harm in three runs, most likely because a watcher goes by the lesser of two samples.

## The cause

This is by reading. `Finding::by_gateway` in crates/distance/src/listed/watch/finding.rs caps a credit at the sender's own round trip to the gateway, less the delay that watchers tell.
The two are measured seconds apart, and the colluder sets both. A sender asks for two samples that agree, but it can take both before the watchers have taken their word back.
In a venue of 200 or more one sample is enough, so it should be easier there. That was not run. [61.2](61.2-swinging-queue-hides-a-shorter-route.md) is the same fault in the other direction.

## What is fixed, and what is left

A sample that would lower the credit is now followed by one probe that should expire at the anchor, and is void if it does. The four seeds then had head starts of 232 to 279 us at p99. `a_gateway_that_is_loaded_in_pulses_makes_nobody_late` holds that.
One sample is now enough only for a node that is starting.

A colluder that also floods the anchor stops that probe. The sender now [traces back to the first hop that answers](../own-routes.md), and the site keeps that much. The same test with a flooded anchor passes.

Two cases are left. The neighbours lose whatever distance the flood hides. And, by reading, they lose the whole delay until the trace is made, at a node of a large venue that is starting, or if several sites need a trace in one sweep.
Excusing a site whose gateway the sender has once seen late was not built. A liar could deepen its queue for a moment, and would then gain for good.

## Attempts on what is left
`a_pulsed_load_costs_a_neighbour_none_of_the_distance_that_a_flood_hides` is expected to fail. Its twin is a liar whose route has shortened from 60 ms to 5 for one sender, behind a queue and the same flood.
That is `a_route_that_has_shortened_for_this_sender_alone_keeps_only_what_a_flood_lets_it_show`. Figures are simulated.

| Rule | The neighbour loses | The liar is credited |
|---|---|---|
| As it is | 4.2 ms | At most 5 ms |
| The gateway is not believed before a trace has ended | 4.2 ms | Not run |
| A gateway that seems nearer than the last hop shown is ignored | Under 0.25 ms | 60 ms, if watchers have met a deeper queue |
| A delay lowers no credit | Under 0.25 ms | 60 ms |

I nearly kept the third, since `shorter-for-a-few` gained nothing by it among 40 or 80 members. But it gained nothing by the fourth either, so that attack does not hold this rule. The liar's test now does.

## State
Three attempts failed. One mended nothing, and two let a liar read 55 ms early for good.

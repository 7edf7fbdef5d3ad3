# 5.10: colluders make honest peers late (open)

**Found by** the project's own attack runs, and listed by the reader of its records, a model. **Partly fixed.** Figures are simulated.

## How it showed
Floods, false votes, queues beside a publisher and withholding relays made honest members late by 10 ms to over a second, or kept a venue from starting.
The work on 0.3.0 ended the harm of floods and votes in a listed venue, and cut that of withholding to its first second.

## What was mended
- **A panel could miss a flood.** Each voter tried a silent hop 18 times, and about 22 voters see it. So one panel in 50 heard nothing through a flood that leaks one probe in a hundred, and never hunted.
  Its members stayed late by a long haul, 5.2 ms on average in the run that showed it, while every node said `fair`. Outside a tiny venue, each voter now tries 36 times, which makes that one panel in 2,800.
  A router that is only silent gets 18 more probes from each voter. I first blamed a stale cap from the new traces, and only the votes themselves showed that none had reported a flood.
- **A flood or a subnet-mate could move an anchor towards the sender for good.** That is [5.3](5.3-late-for-good.md).
- **Neighbours that were held back were told `on_time`, under `fair`.** They are now [told `late`, and count against `fair`](5.5-false-fair.md), and nobody reads before the instant.

## Why a standing queue cannot be mended
Take a queue of depth `q` that has stood in a sender's uplink since before it started. In one network it points inward. In another it points outward, and the clock of every host outside is behind by `q`.
Every round trip is the same in both. So is every time that any host reads from its own clock as a packet leaves or arrives. The sender therefore does the same in both, and holds its neighbours back by some `m`.
In the first network they are late by `m`, and in the second they read `q - m` before everyone else. Only `m = q` lets no neighbour gain, and that is the harm.
Clocks that are trusted would tell the two apart. Members need keep none, and other members' clocks are [the liars' to set](5.13-asymmetry-and-holds.md).

## What is left
| Harm | Why it stays |
|---|---|
| A queue that has always stood in a publisher's uplink, or that pulses, makes its neighbours late by its depth | Round trips do not show which way it points. If the sender guessed inward, a neighbour with an outward queue would read early, which is worse |
| A flood hides the nearer of a listed sender's two ways out, so it holds its neighbours back | [The one mend that was tried](5.7-other-lies.md#where-liars-gain-in-listed-venues) did more harm on real routers |
| Nine tenths of a city withhold their shards, and the rest read late in the first second | The publisher cannot know before it has heard. Sending every body whole is what relays exist to avoid |
| In an open venue, floods delay the start by minutes, and one that lets nothing through leaves its victims late | A router's address is learnt only from an error. A listed anchor needs none |
| One member whose surveyed site contradicts the roster keeps every sender `degraded` | The roster is then wrong, and that member could gain. For listed sites it [is fixed](95.4-exposed-anchor.md) |

I did not run the start of 500 `routed` nodes under `rush-panel` again. The workload of a crowded city was started, and did not end on a busy machine.

## Tests
`no_small_lie_pays` in tests/attacks failed on `hurry-past-silence` without the first mend. The first two harms that are left are expected failures in tests/attacks/open_bugs.rs.

## A flooded last router in a flooded town
Among 300 open nodes under `host-only:without=queue-at-sender`, with seed 11, three honest members were 63 to 92 ms late for a quarter of the senders, while all said `fair` (simulated).
Most voters took their last routers for silent, and reported no gap, so they did not hunt for a blind address. Each sender must then show that its route follows the beacon's, and floods probably hid those hops.

I then counted a silent last router as a gap wherever no blind address was proven, so that voters test it and hunt. Each cell is one simulated run, without and with that.

| Venue | Head start at p99 | Most probes a second at a router | The warm-up ended after |
|---|---|---|---|
| Those 300 under attack | 9.8, 2.4 ms | 3,609, 3,895 | 253, 263 s |
| 40 on `routed` with no attack, seed 1 | | 224, 1,029 | Its limit of 300 s in both |
| The same, seed 2 | | 303, 379 | The same |
| The same, seed 3 | | 271, 1,056 | The same |
| 40 on `internet` with no attack | | 355, 1,619 | 202 s, its limit |

It mended the attacked venue, but honest ones then stormed their routers. Most likely a last router that is only short of errors passes for a flooded one. It was not kept.
`a_panel_hunts_for_the_blind_address_of_a_flooded_last_router` passed with it, and is expected to fail.

## State
| Harm | State |
|---|---|
| A standing queue | [No fix is possible](#why-a-standing-queue-cannot-be-mended) |
| A hidden way out | [The attempt failed](5.7-other-lies.md#where-liars-gain-in-listed-venues) |
| A flooded last router | [The attempt failed](#a-flooded-last-router-in-a-flooded-town) |
| A slow start under floods | [Starting without hunts failed](5.12-probes-under-attack.md#what-was-tried) |
| The first second of withholding | A relay that will withhold looks like any other until it does. Only giving up relays would avoid it |

# Surveying through a flood

Figures are simulated, on `clean` with `--vouch all` and seed 1 unless said. A flooded router answers 1% of probes with an error, and every ping.

## The problem
Under `all`, colluders flood every router of some towns, and the first router of nearly all the others. A survey believed a silence after three
tries. So it ended at the last hop that answered, often on another continent, and the panel agreed on that.

| Nodes | After 300 s | Honest members over 10 ms late | The worst, on average |
|---|---|---|---|
| 500 | 98% fair | 18 | 84 ms |
| 1,000 | None takes orders | 31 | 91 ms |

The nodes that said `fair` were wrong. One reply in a hundred is enough, since a router whose address is known can be pinged. The question was who
should pay the hundred probes.

## Options
| | | |
|---|---|---|
| Every sender hunts | 4,000 senders need 400,000 probes for each router, which is over an hour of its budget | Kept only as the tracker's last resort |
| Take the last router's address, and guess the other end of its link | On a shorter ECMP branch the member answers that probe, with any address | Taken out |
| A special survey for floods, from the gateway's pings alone | A second set of rules to attack, and no use for an unpinned subnet | Not built |
| Voters hunt at 3 probes a second at any silence, and 40 once one gets through (40a5ac5) | Mended the flooded towns. But `routed` has borders that never answer, and 300 honest nodes put 500 to 690 probes a second on one | Lost |
| **Voters try a gap 18 times, and one reply sets the whole panel hunting** (ca02756) | No hunts where routers are merely silent | Chosen |

A hunt is the ordinary survey, with each silent probe repeated up to 500 times at the depths where the member's own hop had to be hunted. No rule of the
survey changes. In particular "swallowed" is never concluded at a flooded depth: at a leak of 0.2%, 500 silences in a row happen one time in three.

A vote with a gap is provisional once any voter reports a flood. It stands in, and nodes say `degraded` until the hunts end.

## Result
Leaving out the forms that pay for other reasons (`mid-gateway`, `queue-at-sender`, `hide-shortening`) and `false-alarms`, 500 nodes were all fair after
281 and 278 s on seeds 1 and 2. No sender made an honest peer over 500 us late. The head start at p99 was 246 us on seed 1, at 200 orders a second.
On seed 2 it was 15 ms, all of it one [floating address](unlisted.md#floating-addresses).

With every form in, seed 1 at 500 nodes was all fair after 268 s, and its head start at p99 was 45.5 ms at 1,000 orders a second. 30 ms of that is in the floor
too, since pulses in the busiest publisher's link delay its neighbours. The early side of 15.5 ms is the size of a [false pin](unlisted.md#a-false-pin)'s lie.
At 100 nodes, where fewer forms are dealt, three seeds were all fair after 51 to 76 s, with head starts of 469 to 692 us.

The price is the probe budget. A flooded router gets up to 2,600 probes a second from us for a few minutes, where the limit is 100. It is receiving about
100,000 from the flood. But any panel member can claim a flood, and so aim 32 hunts at a router that is only silent. Each is bounded by its 500 tries.

## What went wrong
Hunting worked at the first try. Getting its result to every sender took most of the time.

| Symptom | Cause |
|---|---|
| A third of hunts failed, all of them from far away | A second survey recalled the member's round trip without lengthening its patience, so replies from across an ocean came too late |
| Panels never got a beacon | Members passed on the provisional finding as a vote with no beacon, and those drowned the real votes |
| Senders ended with different findings | The tally was dropped at the first ruling, and a vote that named a known beacon was "no news" |
| The panel was right, and senders stayed 143 ms late | They kept the trace that the flood had cut short, and it outranked the beacon |
| A few nodes stayed `degraded` for 15 minutes | A voter that already holds the finding sends no second vote, and nobody asked it |
| A flooded town stayed 30 ms late for 14 of 34 senders | Its own voters finish first and name no beacon, and those senders ruled on their votes |
| Behind muted routers, a member in Sydney was credited as far as Melbourne | From Frankfurt the two are equally far, so the beacon passed for close. Nothing is now close across silent hops |

I had also guessed that every survey of a small venue could afford to be thorough, and to test silent hops upstream. At 100 nodes the surveys took each
other's tokens, mistook that for floods and hunted. No node was fair after 600 s, against 48 s.

## Still open
- With nothing vouched for, hunts take thousands of probes each. 100 nodes under `all` were fair after 336 s, with one member still 2 ms late on average.
- At 500 nodes under `all`, `internet` was all fair after 814 s. `routed` took every order, but only 0.7% of its nodes had been fair after 900 s. A flooded private site has no beacon, so each sender must hunt alone.

# How a trace reads silence

"Rehearsed" means the real routers' shapes in virtual time, on seeds 1 to 100 with 8 and 20 members.

## The problem
A probe for a broadcast address, or for a gateway that answers nothing, draws no reply when it has gone far enough. It also draws none at a router that is mute, flooded or out of errors,
and none during a cut. The tracker guessed which of these it had met from how many silences there had been. One silence was the end of the way, and two were a flood.
Bugs [5.1](bugs/5.1-lying-pays.md), [5.2](bugs/5.2-unseen-shortening.md) and [5.3](bugs/5.3-late-for-good.md) are the cases in which that guess was wrong.

## The rule
Silence alone now shows nothing. It counts only beside a **witness**: a second probe that leaves right after the first, and that is answered. A router that makes an error for the second had one to spare for the first.

| Question | Witness | If it is answered |
|---|---|---|
| Does the way end at this depth? | An ordinary address of the subnet, with the same TTL | The last router is there, and the hop before it is the anchor |
| Has the way left the router that is pinged? | That router's own address, with the same TTL | After two such pairs, the deepest hop that answered is credited instead |
| For a listed site, has it left the hop that is kept? | A closed port of that hop | After three, the hop is dropped |

A walk goes back from a silent depth in growing steps, and then forward past up to three silent hops, so it no longer matters where it starts. If it finds no end, the way is **open**.
An open way keeps any farther router that still answers, unless a witness shows that the two have parted. Each routine trace of an open way also tries one depth past its anchor, which is how an anchor comes back after a cut.

## Options
| Option | |
|---|---|
| Go on past every silence, and take the deepest hop | It follows a shorter way, but a flood then takes a victim's whole credit. Not built |
| Trace four more times after a retreat, and only in a pinned subnet | An earlier trial for the flaky tests. It leaves the outage and the open venue. Not used |
| Let a host's answer say where the way ends | A host can forge that for any depth past its router. It may only make a way open, which costs it nothing and gains it nothing |
| **Witnesses** | Chosen |

## What went wrong on the way
- **A witness can meet the spine beside a busy one,** since it has another address. In 5 of 2,000 rehearsed throws of seed 5, a sender took that spine for the last router, and credited only its own.
  A witness that is just as deep and as far as the anchor now ends nothing, and an end at a router that no survey has met leaves the way open. None of the 2,000 has that fault now.
- **Waiting for every saved way to be traced made a restart too slow** for the test that allows 5 s. Where a gateway answers, a node now waits only if a member does not.
- **Traces were ignored for a minute after any queue in the sender's uplink.** The script for a shorter route failed once on a busy machine, probably for that reason. A hop that is plainly nearer now counts whatever the queue.
- **The mend for listed sites passed its tests and failed on real routers,** whose addresses were all private, so that the hop was never asked.
- **A member could silence its own anchor to get its beacon back.** A lost anchor now caps a beacon that lies farther off.

## What it costs
Each silent depth takes two seconds, so a way that has lost hops behind a mute gateway is followed after about 10 s in a small venue, and a start waits that long for such a member.
Half of the rehearsed pinned venues started in 41 s, against 40 s before. A venue of over 256 does not wait, and there a search costs its router's next turns.

A member whose way parts from its beacon and then meets a mute router is now credited only as far as the parting. It was credited the beacon, which could be too much or too little.

## On real routers
These are 64 open venues that nothing was tuned to: `evencast routers run --seed 7001-7032 --members 8,20 --facts none --busy`, once on each side. The later build also has the mends of [5.7](bugs/5.7-other-lies.md)
and [5.10](bugs/5.10-colluders-make-peers-late.md), and other work on the survey, but not the last two changes above. Both runs shared an overloaded machine, and the later one more so.

| | Fair | A liar gains in | An honest member is early in | Late in | No start | Wires behind in |
|---|---|---|---|---|---|---|
| Before | 13 | 23 | 21 | 48 | 0 | 16 |
| After | 14 | 13 | 14 | 37 | 7 | 25 |

The seven that did not start had their wires behind on 56 to 99% of frames. They were not run again, and they flatter the later counts. Gains of 14 to 44 ms ended in at least eight venues.

The aim was that no venue has a new gain or early read, and that was not shown.

| Venue | Before | After |
|---|---|---|
| 7019, 20 members | Gains of 0.4, 1.6 and 9.4 ms | 8.1, 23.1 and 23.1 ms. One sender was that early for several peers, with credits under half their round trips, so its margin is the likely cause. See [10.6](bugs/10.6-far-router-is-taken-for-the-border.md#it-needed-no-change-of-route) |
| 7007, 8 members | A member was 15 ms late in three runs of four, and 1 ms early in the fourth | It is never late, and someone is 1 to 2 ms early in all four. The venue has a slow border router and unequal branches |
| 7021, 7020 and 7017, 20 members | None | A gain of 2.2 ms, and early reads of 1.0 and 0.5 ms, in one run each with the wires behind |

## What is left
- A way with no witness and no end kept its credit. [It no longer does](shown-ways.md).
- In a venue of over 256, a silent hop before a gateway that answers is not searched behind, so the beacon stands in there until a hunt succeeds.
- Listed sites needed more than a witness, as [a later entry](kept-hops.md) tells.

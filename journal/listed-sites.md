# Listed sites: discover once, and only time afterwards

Figures are simulated, one seed each, unless they say otherwise. Final ones are in docs/figures.md.

## The problem
At 44c44f3, with every subnet pinned and vouched for, `all` gave a head start of 53 to 194 ms. Six rounds had mended the survey one trick at a time
([holes](holes.md), [gates](gates.md), [anchors](anchors.md), [panels](panels.md)), and each round's attacker found a new one.

## Why run-time surveys kept losing
| | |
|---|---|
| The question was too hard | A survey must find where a trace's true hops end and the forged ones begin. The liar writes everything after that cut, and chooses the subnet in which the cut is looked for |
| It was asked under attack | It ran against 600 liars, through floods, within a budget of 100 probes a second, while a venue waited to start |
| It was asked 4,000 times | So answers had to be shared, which took panels and votes, which were the next thing to attack |
| It failed by the whole distance | A lost survey gave the liar its whole lie. A flooded one made an honest peer late by its whole distance. No rule failed by a little |
| It ignored what was known | The signers had been told the gateway by the provider, and every node worked it out again |

The last row was the way out. A gateway that the roster names is an address that no host can answer for, so there is no cut to find.

## What was built
`crates/distance/src/listed/`. One function, `credit`, adds a router's round trip to a vouched length and applies one cap. The first version (45eaef5)
gave 346 us at p99 for 500 honest `clean` nodes on its first run, and 274 us for 1,000. About seventy forms of attack on the survey (forged hops, routed blocks,
false votes) stopped mattering without a line being written against any of them.

| Choice | Options | Why |
|---|---|---|
| What is timed | Each gateway; each anchor | A member can slow its gateway. 4,000 members have about 130 anchors, so a sender also needs few probes |
| Which anchors | The nearest; all that are listed | With only the nearest, `slow-anchor` won 50 ms. Higher anchors cost one probe a sweep for each city |
| Other gateways as caps | The nearest; the second nearest | With the nearest, one false length would make every neighbour late. Reasoned, not run |
| A cap's tolerance | None; 200 us of round trip | Two routers' replies differ by that much anyway. With none, a member that loads its gateway would gain the noise |
| Saved estimates | Kept; dropped | A lone restart takes a few sweeps on the newcomers' budget, and nothing can then be stale |
| Samples before a start | Two; one that a second router bears out | A sweep takes 100 s at 4,000 nodes, so two cannot fit three minutes. Two are still needed where there is ECMP |

## What the facts cost
- **Trust.** A credit now rests on a provider's word and on the signers' care. One false fact wins its whole lie, capped only by a gateway that the liar can slow. Before,
  nothing needed trusting and nothing held.
- **Work.** Somebody must ask each provider, and ask again, since a vouched link can shorten behind a held queue and no probe will ever show it.
- **Facts grow old**, and checking that they have not became the largest part of this code. See [moved-addresses](moved-addresses.md). The rule is 40 lines. What watches its premises is about a thousand.

## What failed, and wrong guesses
- **"Any hop of a trace is a valid cap."** Only the hop right before the gateway is. A flood that hid the last hops made a victim 16 to 29 ms late.
- **"A silent hop can wait for the next sweep."** On drawn real-router shapes, rehearsed in virtual time, 25 of 200 venues were late or never started because the hop before an anchorless gateway was flooded.
  A trace now presses on for 500 probes, and a hop that has answered once is timed by echo.
- **"Echoes with different checksums sample ECMP."** They do in the model. Linux hashes every echo alike, so half of a station's early samples are datagrams to closed ports.
- **"A probe can tell that a peer's router is on my own way out."** A sender inside a site credited a tenant of its border router with the site's long haul: up to 18 ms early.
  The loser, a75a866, compared where probes to the tenant's subnet and to a far place expire. Unfair rehearsed venues went from 55 to 84 of 200, since a sender outside sees the same thing whenever the
  far place lies behind that router too. The two cases are mirror images. So it became a fact: the inner site lists that router among its anchors, and senders never time it. With that and the other mends of the hour, 13 to 16 were unfair.
- **A private hop was timed once for each place behind it**, and those places starved each other of Linux's one error a second. They now share a station.
- **A slow second hop reads as a standing queue** in an uplink with no anchor. A nearer router replaces it where there is one. Where there is none, the sender's neighbours are late, and are told so.

## What is still weak
- On `routed`, the hop before an anchorless gateway often answers by another way back than the gateway. A member that slows its gateway keeps that difference, which was 3.4 ms for a sixth of the senders in one case.
- The model's probe load was designed for a mean of 55 a second at a router. Uplink checks and audits come on top, and floods multiply it. See the figures.

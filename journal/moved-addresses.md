# An address that moves after admission

Figures are simulated, one seed each, unless they say otherwise.

## The problem
A member is admitted in a far subnet. Its provider then routes that one address to a host near a publisher. The anchor and the gateway are where they always were, so every sender
credits the old distance: 143 ms in the model. The member can delay its own answers to match. It was the only lie of `all` that paid in full against the first listed estimator, with its sibling,
a subnet that leaves its anchor.

The one thing that the member cannot forge is the real routers on its new way. A probe that expires there is answered before the member sees it.

## Options
| Option | Outcome |
|---|---|
| Time the member, and cap its credit | It answers as late as it likes. Only senders near the old site see anything, and they are not the ones that are cheated |
| Bounce a nonce off the gateway | For a cheated sender the member lies on the way back, so the time is the same. Reasoned |
| Each sender traces to each member | 4,000 times 4,000 traces at 50 probes a second for each router is over an hour for a single hop, before any flood |
| A panel traces for everyone | Cheap, but it brings back the run-time vote that this design removed |
| **Each sender screens a few, a finder tells all, and each looks for itself** | Built |

## How it lost, and what each loss changed
| Version | It lost to | Change |
|---|---|---|
| cc3853b: compare one address with the gateway | Linux hashes by address, so an honest member takes another spine for ever | Controls go to a dozen other addresses, and must all agree |
| 7653a10: audits run side by side | They spent each other's errors at the sender's first hops, and the silence cleared the liar. Up to 14 of 34 senders stayed cheated | A budget for each depth |
| 412ca08: silence proves nothing | Under `all`, both ways are flooded, so no sender saw anything: 143 ms at p99 | Press on until replies leak (73a040b) |
| 73a040b: any silence earns that patience | Routers that never send errors got 6,900 probes a second in a venue with no attack | Only a leak, or a near member's late answer, earns it |
| a75a866: everyone follows up every report | One false finding on `internet` drew 10,400 probes a second | 48 senders follow each author, by secret lot (5f792c5). With ECMP allowed for, the peak fell to 383 |
| One budget of patience | Members that merely answer late used it all up, and `floats-unseen` went unseen for 260 s | A budget for each kind of grounds |
| Controls anywhere in the subnet | Many holes in one /24 drew the controls the liars' way | Controls lie around the gateway |
| Equal distance counts as a match | The liar loads its new router until it is as slow | Another address counts, after 22 controls |

At 2dc0c22, with 1,000 `clean` nodes under `all` and 400 s to look, two seeds had no member credited too much. The third had one.

## A third of the venue
A member that moves next door to a sender, behind the same router, sees every probe of that sender's past the first hop, and can forge the whole way. No probe of that sender's can ever show it. So a member is also
taken to be astray once a third of the venue has reported it, each from a router's word.

This departs from the design that only a router's word lowers a credit, and it is a kind of vote. It can only lower. Colluders are 15%, so they would need 18% of the venue to make the same honest mistake.
It also lets two thirds of the senders skip their own audit. The alternative was a hole that never closes, beside whichever publisher the liar picks.

## Narrow subnets
A /29 has four addresses for controls, and under two-way ECMP all four miss the member's router one time in sixteen. Convicting on that would make honest members late by their whole distance. Acquitting
left `floats-from-a-narrow-subnet` its 50 ms for ever. So a difference at the last router, at the same distance, costs the member only its last link, which is all that such a move can win.
In the rehearsal that made an honest member late at one sender in about one venue in a hundred, by as much as 32 ms where its last link was the long haul.

## What it costs
- Under floods a move takes minutes to be seen, and pays until then.
- Getting a dozen replies through a leak of 1% takes about a thousand probes, from a third of the venue. A flooded router then gets up to 10,000 a second, against an aim of 100. It is already
  taking a hundred times its budget, so this adds little to its trouble, but the aim is missed. A slower pace would keep the lie paying for longer in proportion.
- It is the most intricate part of the estimator, and the attacker found a new form after almost every mend, as it did with the survey. The difference is that this part can only take credit away, so a hole in it
  pays only a member whose provider has really moved its address.

## A siege that flooded an honest router

A sender that finds silence at the hop before an anchorless gateway tries it 500 times, since a flood lets about one probe in a hundred through. Most such hops are
simply silent, though. On `routed` with 300 nodes and no attack, every sender besieged one silent border router for each place behind it. That was 17,415 probes in the
busiest second, and only 47% of nodes were fair after 80 s, because a first trace waited for its siege (simulated, one seed).

| In a venue of 200 or more | Busiest second | Fair after 80 s |
|---|---|---|
| Every sender besieges at its start | 17,415 | 47% |
| The first trace never does; busy senders then always do, and ten others a second | 3,375 | 98% |
| A busy sender does once in 30 s, and one other a second (chosen) | 615 | 99% |

The price is that an idle sender takes many minutes to see through a real flood at such a site, whose members are late until then. Smaller venues still besiege at once.

## The order of an audit's hops

An audit presses through a flood at three depths at most. It took them in the order fifth, last, and then from the top. So floods on the backbone used up all three before it came
to the hop before the last, which is the only one that shows a move to a router one hop nearer. The first guess was that senders rested too long after false reports. A log of
each audit's end showed instead that they did look, and ended with nothing. The last two hops now come right after the fifth.

| 40 nodes, false reports and two floats, simulated | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Until the last busy sender has seen it, before | 544 s | 598 s, the end of the run | 174 s |
| After | 123 s | 113 s | 212 s |

## Why a large venue does not see a move in time

At 4,000 nodes the far floats still win 143 ms ten minutes after the start. Four runs traced that at 2,000 `clean` nodes (simulated, one seed, 300 s after the start, under `all`
without `queue-at-sender` and `hide-shortening`).

| Run | Head start, p99 | Floats still early at over half the senders | Probes a second: mean from a node, most at a router |
|---|---|---|---|
| As released | 143 ms | 12 | 59; 15,220 |
| Without false reports | 143 ms | 7 | 57; 23,737 |
| Without the float that floods the whole way | 143 ms | 9 | 62; 16,344 |
| Four times as many checks through floods, and a sixth of the rest (8911b10) | 15 ms | 2 | 87; 37,672 |

So neither the false reports nor any one flood is the cause. Under `all`, other colluders flood most of the routers that an audit must ask. Each finding then costs hundreds of
probes, a third of the venue must find it, and the venue rations such checks to ten a second whatever its size. More probes buy time roughly in proportion, and the routers are already
hundreds of times over their budget. The eager pace was run once and after the figures were taken, so it is not the default. It is the next thing to measure.

The deeper lesson is that tracing does not scale as a defence. The honest fixes lie outside the probes: posts, which cap what any move can win, or a provider's undertaking not to route
single addresses out of a listed subnet.

That lesson did not last: [a sample of auditors](auditors.md) replaced the third of the venue.

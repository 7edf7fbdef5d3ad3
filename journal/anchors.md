# An estimator that assumes no shape

Figures are simulated unless they are said to be from real routers. "Rehearsed" means the real-router shapes, worked out on paper in virtual time.

## The gate: why it passed in the model and failed outside it
[Gates](gates.md) credited each peer as far as the third router of its town. That beat every routed-block attack in the model, because the model
built every city as backbone, core, metro and last hop. The assumption was written down, and so was the fact that nobody had measured it. Five
rounds of attacks then hardened the rule against the one shape that it was made for, and each round's mend was another exception.

Outside, 3 of 42 destinations in public traces got a gate. On real Linux routers 5 of 12 venues were fair, 18 members in one city never started, and
a liar behind a two-router city gained 15.3 ms, since its forged routers were the third and fourth of the town. The proof that gates had replaced
(c57d7a9) held in 11 of those 12. The mistake was to answer an attacker who can play a whole network with a rule about what networks look like.
That attacker is now a class of its own, and the venue file stops it.

The model could not have shown this, since the rule and the model held the same belief about cities. Every test and every attack ran on that model, and
the one real-router rig had been built to a fixed shape. So each pass added confidence and no information. Two cheap checks found the fault: replaying the rule on
public traces, and drawing the rig's shapes by lot. The second is now in CI, and `routed` has shapes that were fixed before this estimator met them.

## The problem that is left
An unvouched last link must earn nothing, so the router to time is the one before the last. It has another address on every way in, and in a city of
one router it is another router for each sender. Voters cannot agree on it, and 4,000 senders cannot each survey 1,800 subnets.

| Option | | |
|---|---|---|
| Vote on the hop before, by counting heads | What c57d7a9 did for its cap. `FalseParent` and `NoParent` beat it | Lost |
| The last router's round trip, less the link as the panel measured it | A queue that is off for the panel and on for senders wins | Not built |
| A second round, in which voters check that two subnets share a hop | Doubles the votes, and still splits on multi-homed sites | Not built |
| **Vote on a blind address, and let each sender trace its own way to it** | No host sees those probes, so one sender's trace is safe by itself | Chosen |

Tracing costs the shared hop one probe for each sender and subnet, which is half an hour at 4,000 nodes. So a quorum may also name a beacon, which stands
in until the trace. Where voters' addresses differ, a sender takes the nearest of a set that covers a quorum.

## Fresh estimates
A router cannot answer 4,000 senders within 20 s and stay under 100 a second, however they are prompted. Checking before each send fails too: at
20,000 orders a second nearly every member sends within five seconds. But members can be pinged without limit, and an answer cannot come too soon. So a
prompt draws pings to members, and two early answers lower the anchor until it is timed. A member that is alone behind its anchor can hide a shorter
route for one sweep, and `hide-shortening` shows that as gain: 2.3 ms over a 2 s run of 40 nodes, where gates had none because they never credited that link.

## What failed
| Guess | What happened | Fix |
|---|---|---|
| It works on the model, so it will on real routers | The first build was exact on `clean` and started in 3 of 40 rehearsed venues | The rows below |
| Surveys can share a rate limit by retrying | Five at once took each other's tokens, and took routers for silent | Reserve a token before sending, and share replies |
| A hop that is as far away is the same hop | In leaf-spine a sibling leaf is. Members were credited to another city | By address, where the hop before is the same |
| A blind address may stop behind silent hops | A liar floods three routers and plays a real far route: 3.9 ms | Only if the subnet is pinned |
| Any other /24 behind a router shows that it is not the last | A routed /22 plays its own neighbours: 2.6 ms | Only other members' /24s |
| A filter on .255 can be overruled | It looks just like a mid-subnet gateway with borrowed routers behind it | The earlier cut always wins |
| A route's rise is evidence of ECMP | Rises flipped the census, and the next rise took 20 samples | Take them out again once confirmed |
| A link that measures short is a false fact | On `routed` the hop before often answers by a longer way than the gateway, so honest files degraded nodes for good | The panel must measure it short too |

## What no probe settles
- A privately numbered site is, packet for packet, a routed /24 on its border router with a queue in that router's uplink. I credit the border only if it
  also leads to another member's /24, so a lone site is late by its long haul until it is pinned. A tenant of such a border can still play its neighbour.
- A neighbouring subnet on a router along the way cuts the trace short, just as a wide subnet would.
- Hosts that are not members are no use as caps. A liar answers for the unused ones, a queue slows the rest, and a colluder's quick answer would make a victim
  late. Other subnets' gateways behind the same anchor are used, since no host can hurry those.
- `pick-port`: crediting a slow branch in full removes the gain, but is 2.6 ms above half the round trip, and wrong where the reply takes the slow branch.
  Crediting half keeps rule 2, and the gain with it.

## Size
The aim was a crate smaller than the 6,440 lines that it had with gates. It has about 7,500. Dropping gates saved less than floods, covers, ECMP, the
sender's own uplink and the probe budget cost. Two rules were tried and taken out again (the witness rule and slow hunts), and I found no third whose removal
would not reopen a measured hole or make honest members late. The nearest candidate is the credit for a border router that leads to another member's /24:
about 45 lines, and the reason why a border's tenant wins its queue. But a tenant that replays a real neighbour wins as much without it.

What came after this: [floods](floods.md), [panels](panels.md) and [unlisted members](unlisted.md).

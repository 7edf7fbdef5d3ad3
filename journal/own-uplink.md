# A queue in the sender's own uplink

Figures are simulated: `evencast sim run --nodes 100 --rate 200 --seconds 10 --attack queue-at-sender:lie=30ms:form=N`, seed 1.

## The problem
A colluder takes a seat behind a busy publisher's router, and holds a queue in their shared uplink. Every probe that leaves then shows it.

| Form | It paid, or hurt, because |
|---|---|
| Outward, from before the start | Outsiders are delayed by the queue and credited half of it. The colluder is delayed by nothing, and read 15 ms ahead on that publisher's orders |
| Inward, in fits | A rise was believed whenever the last check of the uplink had met no queue |
| The same, with the second hop flooded | The check was a probe that expired there, so it got no answer. Other colluders gained 1.2 ms |

The last two needed only care. The second hop is pinged, which no flood stops, and the longest queue of 20 s is taken to be there still.

## The first is asymmetry, made to order
No round trip says which way a queue lies, or tells a steady one from a long link.

| Option | |
|---|---|
| Leave it, as any asymmetric route is left | The colluder makes this one itself, against a quarter of the flow |
| Add it to the outsiders' credits | Every estimate of an honest remote sender would be 1 to 3 ms too high |
| Send the neighbours' copies after the instant | Repair opens at the instant, and would hand them the order first |
| **Send the outsiders' copies sooner, by a margin that is no part of their estimate** (a006422) | Chosen |

The margin is the part of the uplink that the venue file does not vouch for, and any queue that two checks in a row have met. An honest neighbour is thereby late by
its own last link, just as it is for every other sender.

| | Best pair's gain | Harm |
|---|---|---|
| Outward, no margin (40fd3dc) | 15.0 ms | 10 us |
| Outward, with it | 100 to 168 us | 12 us |
| Inward in fits, no margin | 59 to 128 us | 1.0 ms |
| Inward in fits, with it | 67 to 129 us | **16 ms** |

The last row is the price. An inward queue is taken for an outward one, so the publisher's honest neighbours read its orders late. That queue already delays all
their other orders. The times at which other publishers' copies arrive would show an inward queue, and could take it out of the margin; that is not built.

An owner of posts has no margin, since its own peers would then be early against theirs. So the first form still pays against one.

## Wrong guesses
- **That one check is enough.** A queue that lasted half a second after a restart set a margin of 15 ms that nothing took back.
- **That a margin is harmless with no neighbour.** Fairness is unchanged, but on real routers a lone member's orders all landed 24 ms before their stated instant.

## In a listed venue
The survey had to take a standing queue for the link's own length. With a vouched length there is a baseline that no queue can move, so the listed estimator subtracts the queue from its samples, and
adds it back as the margin. Simulated, 40 nodes: a standing outward queue of 30 ms gains 30 us, and 102 us if the holder also loads the router, since the sender then cannot time its own access link.

| Question | Tried | Chosen |
|---|---|---|
| When is a queue believed? | Two checks in a row. A queue that flickered for 20 ms in every 50 was never held | Two of the last twelve |
| Which samples count meanwhile? | All, less the latest queue. A sample that missed a pulse would stay too low for good | Only those with the same queue just before and just after |
| Which way does it point? | The median of other publishers' delays. Colluders can be most of the publishers in a window, and fake an inward queue | The least delay of any publisher in 200 ms. A liar can only make it seem outward |

A wrong guess was that the margin costs added delay. It moves the instant, but the other copies leave when they would have, so only the neighbours wait.

A sudden outward queue still paid for about 450 ms at a busy sender, against an aim of 50. The check itself takes one queue's length and up to 40 ms. The rest is probably batches whose copies were already booked, which are not planned again; that was not traced further.
The direction needs a baseline from before the queue, and copies from over 15% of the members. Without those, an inward queue holds the sender's neighbours back by its length.

## What it does not cover

The check of the uplink used to aim at any place, which could lie below the sender's own router. It now avoids places that list that router as an anchor. That did not mend the drawn network
that prompted it (seed 225, 8 members), where the sender's neighbours are still 12.8 ms late on paper. That case is not traced. A tenant of the border router above a publisher can also hold a
queue one link farther up, which no check looks at. See [attacking listed sites](attacking-listed-sites.md).

## The whole way out
That tenant is now the form `queue-at-border`. A sender checks the uplink of the outermost router that has members, which the roster already named, and gives the margin only to peers beyond it.
With a 30 ms queue on `routed`, the gain once seen went from 15 ms to 190-340 us on the best publisher's orders (60 nodes, three seeds).

One check cannot say which link holds the queue. A second check of the sender's own link would, but its far end is usually the tenant's router, which the tenant can load to earn itself the margin. So peers inside the site get none,
and a queue in the sender's own uplink now makes them late where it did not before. That is the price, and it is paid only in sites whose border has tenants.

The same queue had a second victim, which an attack on the mend found. Senders outside timed the rest of that site at the border or behind it, so the tenant's friends there gained 11.6 ms. A site with no anchor is now capped by the
credit of those tenants plus the listed length, which left 8 us.

A check aimed at any outside place may leave by a second provider, a longer cable or a link down to a transit customer, and each looks like a standing queue. A sender that has never seen its link empty tries 16 other flows, and takes the nearest hop that is not nearer than the vouched length.

## A flickering queue
On real routers a queue of 10 ms, on for 20 ms in every 50, gained 2.3 ms. I took that for a queue that was not seen. It was seen, and the fault was in what was taken off the samples.

| Fault | Mend | Real gain after it, on three networks |
|---|---|---|
| A probe could miss a queue that the checks before and after it had both met | While the queue swings, each probe leaves together with a check | 0.8, 5.1 and 6.3 ms, which is worse |
| The new caps from datagrams were lowered in the same way, and a cap that is too low stays | Nothing is taken off a cap | 87 us, 94 us and 2.3 ms |
| Most samples were spoilt, and after three the longest queue was taken off regardless | Take off what the probe's own check met | 65, 91 and 116 us |
| Spoilt samples did not count towards a start, and one venue did not start in 90 s | One that agrees with the floor counts | That venue started in 5 s |

Simulated, a busy sender now sees `flicker-out` after 0.4 to 0.8 s, where it took up to 7.65 s. The Aim of 50 ms is missed.

## A loaded gateway
`queue-behind-load` passed 700 us of its queue off as the sender's access link. A sender that has never seen its link empty now allows nothing for access, which took the pair's gain from 425 to 73 us.
At first that rule also caught honest hosts with long access links, whose checks then crowded their anchor. [The probe budget](probe-budget.md) has those figures.

## A queue below the noise
A check counts a queue only above 400 us. Once the tests held gain to 50 us, a team with `creeping-queue-out` failed at 52, and two other seeds gave 48 and 73 (simulated, 100 nodes). Without that form they gave 28 and 21.
A busy sender with neighbours now also takes the least of its last eight checks for a margin, in steps of 50 us. It cannot tell which way so short a queue points, so its neighbours may be late by that much.
The team then passed. But the two other seeds did not move, at 48 and 72 us, so this is at most a part of the cause. Their publishers may be too idle to check so often, which I did not confirm.

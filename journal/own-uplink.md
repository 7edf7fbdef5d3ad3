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

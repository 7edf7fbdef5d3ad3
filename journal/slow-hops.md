# A slow router is a fact of the site

Figures are simulated unless they say real. "Rehearsed" means Linux's rules in virtual time, on the networks that `evencast routers` draws.

## The problem
Some routers take milliseconds to answer a probe. Where senders had to time one, admission made up for it by shortening the last link, or by borrowing a farther router as an anchor. That failed in three ways.

| | How it showed |
|---|---|
| The site's own senders time the same router to check their uplink. They took its slowness for a queue, and twice over where the link had been shortened | Three of the nine unfair venues on real routers, by 4 to 6 ms |
| A liar alone behind it loads its gateway by as much, so that nothing looks slow. The provider was asked about the link into an anchor, and never about the hop before a site with none | 15 ms on real routers after a review (seed 147), and 49 ms on `routed` |
| The two signers who had to agree on the slowness often differed by more than was allowed | The same 49 ms |

The first looked like a fault of the sender's, and is not one that a sender can mend. A round trip to the second hop is the link, the queue and the slowness together, and no probe from inside parts them.

## Options
| Option | |
|---|---|
| Ask a nearer router instead | Kept. It helps only if some router is nearer than the slowness |
| Have peers report how much sooner the gateway answers than the hop | Not built. With a shortened link the two agree, so there is nothing to report, and a report would set an estimate |
| **List the slowness, as `slow_hop_us`** | Built (57d8861). Senders take it off the round trip, and the site's own senders allow for it. The shortened link and the borrowed anchor are gone, and no site is refused for it |

## Which signer to believe
I printed what three signers found for each slow border on `routed`, with a true slowness of 15 ms one way. Nearly every error was downward, by 0.4 to 6 ms, because the hop before the border belongs to another network and
answers by a longer way. Honest sites showed a slowness only to signers whose replies passed a different number of routers, or to one signer alone. So the greatest figure counts, if two signers find one. A signer who finds
exactly the provider's length overrules them, since no applicant can make a slow router look prompt. On three honest `routed` networks of 225 sites, only the three sites behind a really slow border got a figure, which was 19.9 ms for a true 14.2.

ECMP fakes slowness too, when a hop's replies all return by a slow branch. Two changes dealt with most of it, one after the other, on 200 rehearsed venues with slower branches.

| Change | Venues with a late honest member |
|---|---|
| Neither | 33 |
| Time the hop under every address that it answers from | 20 |
| Also excuse it if some flow to the gateway is just as late | 13 |

Requiring every signer to agree was tried instead. It mended two of those, and let a liar gain in two more venues with equal branches.

## Result
On real routers the reviewed liar of seed 147 went from 15 ms to nothing. With 500 nodes and three seeds, `flood-router` gains at most 39 us once seen on `clean`, where it gained 104, and 10.9 ms on `routed`, where it gained 49.

## What is left
- `slow-anchor` has two slow routers in a row, so the link between them looks right. Below a border with tenants no anchor exposes them, and only the cap by those tenants' credit does. A few senders lack that cap and give the whole lie. That is the 10.9 ms, and 50 ms for one pair. Why they lack it was not traced.
- If the hop before the border answers all three signers by a longer way, the slowness is put too low by the least of those. That was 4.8 ms of a 50 ms lie. One lie of 750 us was missed altogether.
- A provider knows only its own links. A slow transit router before a liar that is alone on its border still pays in full.
- The figure is one number for a site. If one of several spines is slow, the senders that meet it credit too much, or all the others too little.
- A router that stops being slow leaves its site late, and hides that much of a queue from the site's senders, until the fact is taken back.

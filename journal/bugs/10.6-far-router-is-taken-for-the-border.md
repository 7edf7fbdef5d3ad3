# 10.6: one changed route makes an unlisted sender set most of its peers back by 60 ms

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade was Wrong.

## The promise
Each order lands on every peer at the same instant, and estimates follow routes as they change (docs/survey.md). A node that says `fair` serves its peers so.

## How it shows
Nobody lies, every router and host answers, and the venue lists no sites. The route to a member 60 ms away changes to one with two routers fewer. The publisher then takes every peer that is nearer than 60 ms for a neighbour behind its own uplink, and sets it back by that much. A peer 80 ms away reads 61 ms before the others, and the publisher says `fair`. `peers` tells the late ones to clear a queue that does not exist. It showed in 3 runs of 3, one of them after 150 s, and in 3 of 3 with pinned subnets and a longer new way. The control, whose new way has one router fewer, reads within 1 ms.

## The cause, as it was
`as_border` and `handle_parent` in crates/survey/src/track/border.rs take a member for a tenant of the sender's own border router if its gateway is at most 8 hops away, and the parent that its survey named is exactly one hop deeper. A stale parent on the old way fits that as soon as the gateway comes two hops nearer. Nothing checks that the parent lies on the sender's way out, or that it is near. `review_margin` in uplink.rs then takes the whole round trip to that parent for an unvouched uplink, and `Uplink::inside` counts every nearer peer as a neighbour. `review_border` undoes it only if the gateway's depth changes again.

## It needed no change of route
The untraced gains of [seed 7019](../silence.md#on-real-routers) look like the same fault. Run again on real routers, at least six senders served only the members of one far city early, by up to 43 ms,
and each by about its distance to that city's first routers. A liar was a tenant of that city's border. A core router has an address for each way in, so the commonest parent in the votes was probably the hop inside the site,
which its three neighbours named. That last step is inferred, since the run does not record parents, and the rehearsal of that seed did not show it.

## The fix
A sender now pings the parent, and at the same moment probes the ways to five other members at the parent's depth. The border counts only if over two thirds of the ways that leave the site meet a hop as far as the parent.
The probes leave together, so a queue in the link delays them alike. The look is repeated, at last about once a minute. A border ends when most ways are heard elsewhere, and never by silence, which its tenant could cause.

Comparing the tenant's router on the way to the parent would have mended the tester's case and not seed 7019, where that way really does pass it.

## What it costs
Each look takes six probes. A tenant is no longer found where a third of the sender's ways leave by another link, or where the hop past the border is silent from the start.

## Tests
`track::tests::border` in crates/survey. The tester's script passed on real routers, with peers within 0.3 ms.

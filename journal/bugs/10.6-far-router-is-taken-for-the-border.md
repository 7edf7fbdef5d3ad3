# 10.6: one changed route makes an unlisted sender set most of its peers back by 60 ms

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Open.** Its grade is Wrong.

## The promise
Each order lands on every peer at the same instant, and estimates follow routes as they change (docs/survey.md). A node that says `fair` serves its peers so.

## How it shows
Nobody lies, every router and host answers, and the venue lists no sites. The route to a member 60 ms away changes to one with two routers fewer. The publisher then takes every peer that is nearer than 60 ms for a neighbour behind its own uplink, and sets it back by that much. A peer 80 ms away reads 61 ms before the others, and the publisher says `fair`. `peers` tells the late ones to clear a queue that does not exist. It showed in 3 runs of 3, one of them after 150 s, and in 3 of 3 with pinned subnets and a longer new way. The control, whose new way has one router fewer, reads within 1 ms.

## The cause
`as_border` and `handle_parent` in crates/survey/src/track/border.rs take a member for a tenant of the sender's own border router if its gateway is at most 8 hops away, and the parent that its survey named is exactly one hop deeper. A stale parent on the old way fits that as soon as the gateway comes two hops nearer. Nothing checks that the parent lies on the sender's way out, or that it is near. `review_margin` in uplink.rs then takes the whole round trip to that parent for an unvouched uplink, and `Uplink::inside` counts every nearer peer as a neighbour. `review_border` undoes it only if the gateway's depth changes again.

## Tests
tests/open_bugs/fairness_finds/far-router-is-taken-for-the-border.py shows it.

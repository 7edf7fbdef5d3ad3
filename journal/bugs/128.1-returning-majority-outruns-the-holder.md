# 128.1: A replay is told `gap` the moment that most peers are back

A tester, a model, found it on real daemons, in the fix of [124.1](124.1-cut-off-node-tells-a-gap.md).

**How it shows.** Three of six nodes are down, and one of them holds the orders. A subscriber resumes, and rightly waits. The three then start together, and the subscriber is told `gap` over orders that the holder is about to offer.

**Cause.** A replay gives up once most peers have answered and 3 s have passed. The 3 s were counted from when it began, or from when its node was last cut off, and half a venue is not cut off. So they had long passed, and the first peer to return settled the matter.

**Fix.** After 3 s without an answer from most peers, each further such round counts as time for which the node was away. One such round alone does not count, since a lossy link would then never let a replay end. Before most have first answered, every such round counts, as [a second check](../checking-replays-permits-and-archives.md) found that it must.

**Tests.** `a_holder_that_returns_just_after_most_of_the_venue_is_waited_for` in crates/proto/tests/venue/replays.rs, and the two cases of half a venue in tests/cases/replays.py.

# 95.9: a dense fleet serves a site from another city if that site's way out holds a queue

**Found by** a developer, a model, by [tracing](../posts-under-load.md) a simulated venue of 1,500.

**How it showed.** Eight honest members in Singapore read nearly every borrowed order 9 ms late. Their copies met no queue. Each fleet had a post within 2 ms of them, but some served them from 10, 35 or 99 ms away.

**Cause.** A queue on their way out added 15 ms to every echo, and a post could serve on its echo alone only up to 5 ms. Every timed figure for them was also cut to about a millisecond, so the search went by false bearings, and had not yet come to the near post. A far post that had a figure won.

**Fix.** In a dense fleet an echo of any length will do, so the post that hears a peer soonest serves it, and begins to time it. No leg earns more than the cap there, so a peer that steers this by its echoes can only make itself late.

**Test.** `a_dense_fleet_serves_a_peer_from_the_post_that_hears_it_soonest_though_far_ones_timed_it_first`.

## State
It is fixed.

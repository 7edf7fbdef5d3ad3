# 201.1: When colluders' routes shorten, honest peers become late

**Found by** a model, while it timed [hidden moves among 1,000 nodes](../silent-routes.md#among-1000). Figures are simulated.

    paid --rate 5 --warm-up 40 --nodes 1000 --seconds 10 --seed 20101 --trace --list --attack hide-shortening:form=shorter-way-to-anchor:start=1s

**How it showed.** The routes to the colluders' own anchors lost a detour of up to 50 ms each way. Within 6 s, about 10,600 of the 720,000 pairs of honest nodes were late, by up to 50 ms, under `fair`. Venues of 200 and 300 showed nothing.

**The wrong guess** was `listed/shortcut.rs`, or a queue that is taken off each sample.

**Cause.** The late pairs were nearly all the peers of about fourteen senders, and a log of their censuses showed ECMP branches of 30 and 100 ms. Among 1,000, a sender has only a few samples of each router after 40 s. A fall then need not count as a new route, and the three samples from before it passed for a slower branch. Three such routers set the census, and the sender took that "branch" off every route that it had not sampled eight times. It needs no attack. Open venues [still have it](206.6-a-fall-passes-for-a-branch-in-an-open-venue.md).

**Fix.** A slower level counts as a branch only once it has been met after the floor, since branches alternate and a route that has shortened does not come back. A fall widens a known branch only if such a branch explains it.
My first form still added each fall of one branch to a width that an earlier route had left. A route that flapped then lost 3 ms, which `a_flapped_route_whose_floor_came_from_a_datagram_is_soon_credited_rightly` caught.

| That run | Most late honest pairs | The latest |
|---|---|---|
| Before | 10,681 | 50 ms |
| With the first form | 0 | 0.09 ms |

**Cost.** A route whose first three samples are all of a slow branch shows that branch a few samples later.

**Test.** `routes_that_have_shortened_show_no_branch` fails without it.

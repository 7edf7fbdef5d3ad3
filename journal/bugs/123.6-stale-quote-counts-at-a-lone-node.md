# 123.6: A stale quote counts after a lone node's clock goes back by under a second

This was [a lead](86-leads.md), and a model confirmed it on real daemons at 475c4788.

**How it shows.** A quote of 0.3 s waited 0.6 s in the socket of a paused node, while every clock was set back 0.9 s. Each run did that five times.

| Venue | A plain publisher | A writer |
|---|---|---|
| Four nodes | None counted | None counted |
| One node | None counted | The first counted |

A plain order also has a deadline on the steady clock, which is why my first trials showed nothing. A writer's order has only its expiry.

**Cause.** Since 86.1, a clerk's time does not fall once it has told that time to a member. A lone node has no members, but its traders go by its time too. Closing their connections (116.3) did not help, since the node had read the order before its time fell.

**Fix.** The only clerk of a venue begins a lead at any fall. None of five then counted.

**Tests.** `the_time_of_a_lone_node_does_not_fall_either` in `crates/replica`. Three tests in `clients/python/tests/test_node_clock.py` used this fall to test the API. They now use a venue of two clerks whose clocks differ by 0.9 s, where the faster one's time still falls when it is set right. Their steps and assertions are the same.

## State
It is fixed.

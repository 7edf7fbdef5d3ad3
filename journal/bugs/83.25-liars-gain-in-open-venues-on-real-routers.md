# 83.25: Liars gain in some open venues on real routers (open)

A model that read [an earlier account](../one-tracker.md) found that it had no number. It was not run again.

**How it shows.** On real routers, a liar gained 1 to 9 ms in 3 of 32 open venues.

**Cause.** The seeds were 9601 to 9624, and 9631 to 9638. Their rehearsal in virtual time also shows three gains. On seeds 9621 and 9636 the liar has a routed block and plays routers, which is bug 5.7, and gains 9.0 and 2.0 ms.
On seed 9609 it forges hops behind a slow last router and a silent one, and gains 4.2 ms under `degraded`. The step at which each survey is fooled was not found.

**Traced.** I rehearsed seeds 9601 to 9638 with 8 and 20 members, and set each winner's credit beside its true distance. A liar gains in 6 of those 76 venues.

| Seed, members | Gain (ms) | Credit and distance (ms) | The liar's cause |
|---|---|---|---|
| 9609, 8 | 4.2 | 38.6 and 52.0 | `steep` |
| 9618, 20 | 1.4 | 48.3 and 54.1 | `filtered` |
| 9621, 8 | 9.0 | 51.7 and 51.8 | `unbacked` |
| 9636, 20 | 2.0 | 28.0 and 28.7 | `silent` |
| 9616, 20 | 2.6 | 59.3 and 57.9 | `steep` |
| 9602, 20 | 2.7 | 25.9 and 23.5 | `waiting`, under `degraded` |

So the guess above was wrong, and no forged hop was believed. In the first four, which include the three of the real routers, the liar is not early at all. Every honest peer of that publisher is later still, and the judge then moves the instant to the first of those.
That is a real head start, but its cause is the lateness of unlisted members ([5.14](5.14-steep-members.md)). In the fifth the credit is also high, by less than the route's unequal branches.
In the sixth the liar's own flow met a spine that answers 5.4 ms later than its fellows, and the liar had slowed its gateway. That is the slow spine of [5.7](5.7-other-lies.md).

## State
**No fix is possible** in a venue that lists no sites. To put the honest members level, a sender must credit the rise before their anchors. A long link and a slow router [draw the same replies](../slow-routers.md#nothing-tells-it-from-a-long-link), so that pays a liar behind a slow router its whole lie. That entry has the five rules that were tried.
Making the liar later instead needs something that tells it from an honest member with a silent router, and nothing does. Listing the sites ends it.

`an_unlisted_liar_is_no_less_late_than_the_honest_members` is expected to fail. It first asserts that no liar is credited more than its distance.

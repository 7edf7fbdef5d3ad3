# 83.23: Listed members were late on real routers (open)

A model that read [an earlier account](../scarce-errors.md) found that it had no number.

**How it shows.** Five listed venues on real routers had a member 4 to 9 ms late, at least one of them under `fair`.

| Seed | Late by | Cause |
|---|---|---|
| 41019 | 5.4 ms | The route enters the member's border router by a link of 21.3 ms, and the one of 16.0 is listed. That is [53.1](53.1-longer-link-into-a-border.md) |
| 41046 | 8.9 ms | The same, with 19.6 and 10.8 ms |
| 41009 | 3.8 ms | The sender sees a queue of 6.9 ms in its uplink, and holds a neighbour back. Why it sees one was not traced |
| 41010 | 6.2 ms | The sender gives the cause `silent`, and credits only as far as the router before a long link |
| 41004 | 5.0 ms | The sender gives the cause `slow_hop`, as in [44.1](44.1-one-slowness-for-all-routes.md) |

The first two were run again on real routers, and gave the same figures there as in the rehearsal. The others were only rehearsed, since the machine was too busy for venues of 20. A sender may say `fair` over so few late peers, which is [5.5](5.5-false-fair.md).

**Test.** `the_venue_that_had_a_late_member_on_real_routers_has_none` is expected to fail.

## State
Two of the five are 53.1, and one looks like 44.1. No fix has been tried for the other two.

# 163.2: Members of one subnet keep each other `degraded` (fixed)

**Found by** CI at 2116d786, where `unvouched::nobody_is_credited_too_much_on_the_internet` failed. It had passed at e645b7e9. All figures are simulated.

**How it showed.** Three of 100 nodes never said `fair` in 300 s. Two more had said so for a while, and were `degraded` at the end. The reason given was that the distances of too many peers could not be proven.

**Cause.** Eight members share one subnet, behind a router that sends ten replies a second. Their panels took that router for silent, and named its parent as the beacon of seven of them.
A route from one of them to another turns at their own router, so it rightly counts as parted from the route to the beacon. No comparison times the first router, so such a route is capped at zero.
A parted peer counts against the verdict if it answers more than 2 ms after its cap. Five of the eight are 0.47 to 0.58 ms from the router, and answer each other in 2.0 to 2.3 ms.
So each of the five counted four peers, and one more that was unproven, which is just over 5%. Those peers were 0.55 to 0.58 ms late.

The commits on routes and gateways were suspected first. They changed nothing in `crates/survey`, where this rule lies. Two of them, 4d7fe80c and fe3882d2, change code that the survey shares, and so can move its probes' timing. Which of them exposed the bug was not traced.

| Option | |
|---|---|
| Revert one of those commits | Not tried. It would bring that commit's bug back, and leave this rule as it was |
| Credit such a peer 0.2 ms, as one next door | Not tried. It would add credit that no reply backs |
| Allow for the sender's own router in the verdict, by the 0.4 ms that a member next door may be given | Chosen. Every node says `fair` after 213 s, and no rule of credit changes |

The cost is that a peer whose route parts at the sender's own router now counts only if it answers after 2.4 ms, and not after 2 ms. Neighbours that are farther apart than that still make each other `degraded`.

## Tests
`a_way_that_parts_at_the_senders_own_router_is_held_to_the_limit_for_next_door` fails without the fix, and holds both sides of the limit.
Five tries to show the bug in a small venue on the clean profile failed. In the three that were examined, the panels had named a last router, and the peer was taken to be next door.

## State
It is fixed. The test that found it is unchanged.

The limit of 2.4 ms only hid the cause, and is 2 ms again. A member of the sender's own /24 whose route parts at the sender's router is [now taken to be next door](../evidence-for-fair.md). `a_way_that_parts_at_the_senders_own_router_leads_next_door_only_in_its_own_block` replaces the test above.

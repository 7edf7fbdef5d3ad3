# 53.1: A route that enters a border router by a longer link leaves its whole site late (open)

A model found it in the rehearsal of real routers, in seed 31082 with 8 members. Its grade is Wrong.

A border router has a member, and its listed link is 3.7 ms long. Another city buys transit from that router, by a link of 28.6 ms. Senders there credit the member only the listed length,
and cap every site below it by that credit. They all read 25 ms late, with the cause `last_link`. Three of 800 rehearsed venues had this shape.

It is open. A queue that the member holds in a link of 3.7 ms draws the same replies, so only the roster could tell them apart, by a length for each link into a router.

`a_route_that_enters_a_border_by_a_longer_link_is_credited_in_full` is expected to fail.

## Attempts
I credited the last link by the gateway's round trip where that is longer than the roster says. The attack is `queue-at-border` with a lie of 30 ms, among 40 listed members on `routed`, in one simulated run each.

| Where | Seeds 31082 and 41019 | The best liar gains | Of 60 rehearsed venues, those in which a liar gains |
|---|---|---|---|
| Nowhere | Both late | 0.02 ms | 1 |
| At a border with sites below it | The first is fair | 16.9 ms | 1 |
| At every site | Both fair | 9.4 ms | 11 |

## State
No fix by probes is possible. A queue of 24.9 ms each way in a link of 3.7 ms delays every probe as a link of 28.6 ms does, and so does one of 49.8 ms that points outward and delays no copy.
Both attempts paid that liar. A length for each link needs a new signed format, which has not been built.

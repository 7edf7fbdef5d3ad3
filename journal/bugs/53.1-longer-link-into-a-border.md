# 53.1: A route that enters a border router by a longer link leaves its whole site late (open)

A model found it in the rehearsal of real routers, in seed 31082 with 8 members. Its grade is Wrong.

A border router has a member, and its listed link is 3.7 ms long. Another city buys transit from that router, by a link of 28.6 ms. Senders there credit the member only the listed length,
and cap every site below it by that credit. They all read 25 ms late, with the cause `last_link`. Three of 800 rehearsed venues had this shape.

It is open. A queue that the member holds in a link of 3.7 ms draws the same replies, so only the roster could tell them apart, by a length for each link into a router.

`a_route_that_enters_a_border_by_a_longer_link_is_credited_in_full` is expected to fail.

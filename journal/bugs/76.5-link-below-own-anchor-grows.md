# 76.5: A link below the publisher's anchor grows, and a sibling reads early

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

Two sites shared an anchor and a router below it. The link between those routers grew, and the other site read early by the whole growth, for good. At 4 ms the publisher said `fair`.

The growth passed for a queue that every copy meets, so it was taken off every credit and no margin was given. But the sibling's copies turn off before that link.

The sender now [finds out on which side of its exit the delay lies](../own-side.md). The tests are `a_link_that_grows_below_the_own_anchor_is_credited_to_the_peers_beyond_it` and `a_sibling_is_set_back_while_no_router_shows_where_the_delay_lies`.

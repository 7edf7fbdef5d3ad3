# 76.7: A route returns, and the member stays late

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

A site's route was 20 ms shorter for 40 s. Its member then stayed 20 ms late under `fair`, for all of the 120 s that were watched.

The least of up to 88 datagrams to the gateway is a cap, and one is sent in 8 s. Only a rise at the anchor cleared it, and the anchor had not moved.

A rise of the gateway's own echoes now does. The test is `a_route_that_returns_to_its_anchor_is_not_held_to_the_gateways_old_flows`.

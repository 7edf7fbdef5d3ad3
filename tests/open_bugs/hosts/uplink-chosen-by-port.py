#!/usr/bin/env python3
"""Bug 5.8: probes do not follow a routing rule that matches the node's port.

The rule sends copies by an uplink that is 18 ms quicker to one peer. CONTROL=1 sends everything that way.

Not in CI: it times real daemons, so it needs cores to spare.
"""

from rig import CONTROL, judge, link, publish, sh, site, start, venue, wait_for_orders, world

world(2, 5, 25)
site(4, 2, host="h1")
link("r1a", "r3a", "10.200.0", 9)
sh("ip -n r1a route add 10.24.0.0/13 via 10.200.0.2; ip -n r3a route add 10.8.0.0/13 via 10.200.0.1")
if not CONTROL:
    sh(
        "ip route replace default via 10.32.0.1; ip route add default via 10.8.0.1 table 100;"
        "ip rule add ipproto udp sport 7400 table 100",
        "h1",
    )
venue("10.8.0.2:7400", "10.16.0.2:7400", "10.24.0.2:7400")
for n in (2, 3):
    sh(f"$E venue vouch 10.{8 * n}.0.0/24 --last-link-us 0")
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
publish(1, "order", 40)
judge(2, 3, most_ms=3)

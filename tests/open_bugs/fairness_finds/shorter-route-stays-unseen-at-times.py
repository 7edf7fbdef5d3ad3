#!/usr/bin/env python3
"""Bug 37.1: in a venue of four, a route that has shortened can stay unseen for over 20 s.

Every subnet is vouched for, with no gateway or anchor. Node 3's gateway answers nothing that is sent to it,
and node 3 stops answering pings. Its route then shortens from 60 ms to 5, by a way with two routers fewer.

Not in CI: the bug shows in about one run of five.
"""

import time

from rig import box, carry, end, firewall, lead, link, run_venue, sh, world

world(1, 2, 60, 30)
box("new")
link("core", "new", "20.200.0", 5)
link("new", "r3d", "20.200.4")
sh("ip route add default via 20.200.0.1; ip route add 20.24.0.0/24 via 20.200.4.2", "new")
carry()
firewall("r3d", "drop")
run_venue(4, has_gateways=False)
time.sleep(8)
sh("echo 1 >/proc/sys/net/ipv4/icmp_echo_ignore_all", "h3")
sh("ip route add 20.24.0.0/24 via 20.200.0.2", "core")
sh("ip route replace default via 20.200.4.1", "r3d")
time.sleep(20)
ms = lead()
end(2 if ms is None else int(ms > 5), f"after 20 s, node 3 reads {ms} ms before node 2")

#!/usr/bin/env python3
"""Bug 18.5: a filter on the way to a beacon hides a member's shorter route, though nobody lies.

The venue lists no sites. Node 3's last router makes no ICMP, and its host answers no probe. A core router
begins to drop UDP that is sent to the addresses of the far routers, and lets pings pass. The route to node 3
then shortens from 60 ms to 5. CONTROL=1 has no filter.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, carry, firewall, judge, run_venue, spare_way, take_spare_way, world

world(1, 2, 60, 30)
spare_way(5)
carry()
firewall("r3d", "ip protocol icmp drop", hook="output")
firewall("h3", "icmp type echo-request drop")
firewall("h3", "udp dport != 7400 drop")
run_venue(4, listed=False)
if not CONTROL:
    firewall("core", "ip daddr 20.28.0.0/16 ip protocol udp drop", hook="forward")
take_spare_way()
judge(45)

#!/usr/bin/env python3
"""Bug 10.3: a listed site's way leaves a router that answers only pings, which still sets its credit.

Node 3's gateway answers nothing that is sent to its own address. The routers above it answer pings and report
expired probes, but drop UDP to their own addresses. The route then shortens from 60 ms to 5.
ANCHORS=1 lists anchors too. CONTROL=1 lets those routers answer UDP.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import os

from rig import CONTROL, carry, firewall, judge, run_venue, spare_way, take_spare_way, world

world(1, 2, 60, 30)
spare_way(5)
carry()
firewall("r3d", "drop")
for router in () if CONTROL else ("r3a", "r3b", "r3c"):
    firewall(router, "ip protocol udp drop")
run_venue(4, anchors=os.environ.get("ANCHORS"))
take_spare_way()
judge(35)

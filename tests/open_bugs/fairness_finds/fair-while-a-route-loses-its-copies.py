#!/usr/bin/env python3
"""Bug 112.1: a publisher says `fair` while a lossy route makes a whole region read by repair.

Three in ten of node 1's datagrams to the eastern members are lost. Orders have 4,000 bytes.
Every member has a good clock. CONTROL=1 loses nothing.

Not in CI: on a very busy machine the publisher is seldom `fair`, so the set-up can fail.
"""

import os
import time

from fleets import CLOCKED, SITES, flow, found, judge, regions, settle, site, start
from rig import CONTROL
from routers import firewall

regions()
for n in range(1, 9):
    site(n, "west" if n < 6 else "east")
found(SITES)
CLOCKED.update(SITES)
start(*SITES)
flow(range(2, 9), lambda: os.urandom(4000))
settle()
if not CONTROL:
    route = "ip saddr 20.1.0.2 ip daddr {20.6.0.2, 20.7.0.2, 20.8.0.2}"
    firewall("east", f"{route} numgen random mod 10 lt 3 drop", "forward")
time.sleep(30)
judge(peers=(6, 7, 8), seconds=60)

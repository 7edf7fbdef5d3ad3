#!/usr/bin/env python3
"""Bug 10.2: a listed site fails over to a shorter way, and keeps the credit of a hop that is dead.

Node 3's gateway answers nothing that is sent to its own address. Its link of 60 ms fails, and a spare way of
5 ms takes over. ANCHORS=1 lists anchors too. CONTROL=1 moves the route and leaves the old link up.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import os

from rig import CONTROL, CUT, carry, delay, firewall, judge, run_venue, spare_way, take_spare_way, world

world(1, 2, 60, 30)
spare_way(5)
carry()
firewall("r3d", "drop")
run_venue(4, anchors=os.environ.get("ANCHORS"))
take_spare_way()
if not CONTROL:
    delay("core", "r3a", CUT)
judge(35)

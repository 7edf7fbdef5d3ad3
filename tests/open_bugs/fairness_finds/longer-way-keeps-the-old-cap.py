#!/usr/bin/env python3
"""Bug 10.4: a listed site fails over to a longer way, and stays late for a minute while it is called on time.

Every router and host answers. The link of 60 ms to node 3 fails, and a spare way of 100 ms takes over.
CONTROL=1 makes the old link 100 ms long instead.

Not in CI: it times real daemons, so it needs cores to spare.
"""

from rig import CONTROL, CUT, carry, delay, judge, run_venue, spare_way, take_spare_way, world

world(1, 2, 60, 30)
spare_way(100)
carry()
run_venue(4)
if not CONTROL:
    take_spare_way()
delay("core", "r3a", 100 if CONTROL else CUT)
judge(10)

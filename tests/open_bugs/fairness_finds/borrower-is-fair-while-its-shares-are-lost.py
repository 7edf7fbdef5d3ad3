#!/usr/bin/env python3
"""Bug 92.3: a borrower says `fair` while its shares do not reach the posts, and a region reads late.

Node 1's routes to two of its four lenders' posts are cut. Nobody lies. CONTROL=1 cuts the route to only one.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the set-up can fail.
"""

from fleets import SITES, flow, judge, lend, regions, settle, start
from rig import CONTROL, firewall

regions()
lend(eastern=(6, 7, 8))
start(*SITES)
flow(range(2, 9))
settle()
for n in [12] if CONTROL else [12, 13]:
    firewall("west", f"ip saddr 20.1.0.2 ip daddr 20.{n}.0.2 drop", "forward")
judge(peers=(6, 7, 8), seconds=30)

#!/usr/bin/env python3
"""Bug 92.5: on a lopsided route a borrower's bodies come after their keys, and it says `fair`.

Node 1's routes to three members take 130 ms, and 50 back. Its routes to the posts beside them take 50.
Nothing fails, and nobody lies. CONTROL=1 has no slow routes.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the set-up can fail.
"""

import time

from fleets import SITES, detour, flow, judge, lend, regions, start, until, watch
from rig import CONTROL

regions(detour_ms=130)
lend(eastern=(6, 7, 8))
if not CONTROL:
    detour(6, 7, 8)
start(*SITES)
flow(range(2, 9))
until(lambda: any(fair for _, fair in watch(1)), "node 1 to say `fair`")
time.sleep(10)
judge(peers=(6, 7, 8), seconds=90)

#!/usr/bin/env python3
"""Bug 92.4: a borrower counts its slowest lender towards `fair`, though it does not wait for its shares.

Node 1's route to one lender's post takes 100 ms, and to the others' 50. Another post then sends 40 ms
late, since its clock has fallen behind. Nobody lies. CONTROL=1 has no slow route.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the set-up can fail.
"""

import time

from clocks import set_clocks
from fleets import SITES, detour, flow, judge, lend, regions, settle, start
from rig import CONTROL

regions(detour_ms=100)
lend(eastern=(6, 7, 8))
if not CONTROL:
    detour(15)
set_clocks([12], 0)
start(*SITES)
flow(range(2, 9))
settle()
set_clocks([12], -40)
time.sleep(5)
judge(peers=(6, 7, 8), seconds=90)

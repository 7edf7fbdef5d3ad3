#!/usr/bin/env python3
"""Bug 101.6: a restart makes an owner forget that its clock has moved, so its post's peers read early.

Node 1's clock steps back by 30 ms, and its time source has yet to notice. Node 1 sees the step, and has its
post wait. It then restarts with its disk. CONTROL=1 leaves the restart out.

Not in CI: on a very busy machine the owner is seldom `fair`, so the set-up can fail.
"""

import time

from clocks import set_clocks
from fleets import SITES, add_post, flow, found, judge, regions, settle, site, start, stop
from rig import CONTROL

regions()
for n in (*range(1, 9), 12):
    site(n, "west" if n < 6 else "east")
found(range(1, 9))
add_post(12, owner=1)
set_clocks([1], 0)
start(*SITES)
flow(range(2, 9))
settle()
set_clocks([1], -30)
time.sleep(12)
if not CONTROL:
    stop(1)
    start(1)
time.sleep(10)
judge(peers=(2, 3, 4, 5), seconds=20)

#!/usr/bin/env python3
"""Bug 112.5: a deep queue of 3 s leaves a borrower `degraded` for over half a minute.

Node 1's route to its lenders' posts takes 450 ms longer for 3 s, once. CONTROL=1 leaves it alone.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the control can fail.
"""

import time

from fleets import CLOCKED, SITES, add_post, detour, flow, found, posts, regions, settle, site, start, watch
from rig import CONTROL, end
from routers import ask, delay

regions()
for n in (*range(1, 8), 12, 13, 14):
    site(n, "west" if n < 5 else "east")
found(range(1, 8))
CLOCKED.update(SITES)
detour(12, 13, 14)
for n in (2, 3, 4):
    add_post(n + 10, owner=n)
    posts(n, "lend")
posts(1, "borrow n2 n3 n4")
start(*SITES)
flow(range(2, 8))
settle()
time.sleep(10)
if not CONTROL:
    delay("west", "detour", 500)
    time.sleep(3)
    delay("west", "detour", 50)
time.sleep(8)
rows = watch(20)
print(ask(1, "posts"))
fair = sum(fair for _, fair in rows)
end(int(fair == 0), f"of {len(rows)} orders from 8 s after the queue, {fair} went under `fair`")

#!/usr/bin/env python3
"""Bug 112.1: a publisher says `fair` while a fault that comes and goes makes half its peers late.

Node 1 has no posts or lenders. Its route to the east drops everything for 1.5 s in about every 8.
With QUEUE=1 it drops nothing, but takes 40 ms longer for 0.3 s in about every second.
Every member has a good clock. CONTROL=1 leaves the route alone.

Not in CI: on a very busy machine the publisher is seldom `fair`, so the set-up can fail.
"""

import os
import random
import threading
import time

from fleets import CLOCKED, SITES, detour, flow, found, regions, settle, site, start, watch
from rig import CONTROL, end
from routers import delay

EAST = (5, 6, 7)
FAULT_MS, FAULT_S, CALM_S = (90, 0.3, 0.7) if os.environ.get("QUEUE") else (-1, 1.5, 6.5)


def pulse():
    while not CONTROL:
        delay("west", "detour", FAULT_MS)
        time.sleep(FAULT_S)
        delay("west", "detour", 50)
        time.sleep(CALM_S * random.uniform(0.8, 1.2))


regions()
for n in range(1, 8):
    site(n, "east" if n in EAST else "west")
found(SITES)
CLOCKED.update(SITES)
detour(*EAST)
start(*SITES)
flow(range(2, 8))
settle()
threading.Thread(target=pulse, daemon=True).start()
time.sleep(30)
rows = watch(50)
late = [fair for lag, fair in rows if all(lag.get(n, 1e3) > 15 for n in EAST)]
saw = f"of {len(rows)} orders, {sum(fair for _, fair in rows)} went under `fair`"
end(int(sum(late) >= 25), f"{saw}. The east read {len(late)} over 15 ms late, {sum(late)} under `fair`")

#!/usr/bin/env python3
"""Bug 112.2: one short queue on the way to a post delays all of its owner's orders for a minute.

The way to node 1's only post takes 150 ms longer for 0.3 s, once. CONTROL=1 leaves it alone.

Not in CI: on a very busy machine the owner is seldom `fair`, so the set-up can fail.
"""

import re
import time

from fleets import SITES, add_post, detour, flow, found, regions, settle, site, start, watch
from rig import CONTROL, ask, delay, end

regions()
for n in (*range(1, 8), 12):
    site(n, "west" if n < 5 else "east")
found(range(1, 8))
detour(12)
add_post(12, owner=1)
start(*SITES)
flow(range(2, 8))
settle()
if not CONTROL:
    delay("west", "detour", 200)
    time.sleep(0.3)
    delay("west", "detour", 50)
rows = watch(30)
_, held_ms, _ = map(float, re.findall(r"([\d.]+) ms", ask(1, "posts").splitlines()[1]))
saw = f"of {len(rows)} orders, {sum(fair for _, fair in rows)} went under `fair`"
end(int(held_ms > 100), f"30 s later the post holds each batch for {held_ms} ms, and {saw}")

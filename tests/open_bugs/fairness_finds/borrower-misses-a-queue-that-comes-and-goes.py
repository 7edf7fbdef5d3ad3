#!/usr/bin/env python3
"""Bug 101.3: a borrower says `fair` while a queue on the way to one region makes a third of its shares late.

Node 1's route to the east takes 40 ms longer for about 0.3 s in each second. No other member's route does.
CONTROL=1 keeps the queue, but gives node 1 a post of its own in place of its lenders.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the set-up can fail.
"""

import random
import threading
import time

from fleets import CLOCKED, SITES, add_post, detour, flow, found, posts, regions, settle, site, start, watch
from rig import CONTROL, delay, end

EAST = (5, 6, 7)


def pulse():
    while True:
        for ms, seconds in ((90, 0.3), (50, 0.7)):
            delay("west", "detour", ms)
            time.sleep(seconds * random.uniform(0.8, 1.2))


regions()
for n in (*range(1, 8), 12, 13, 14):
    site(n, "west" if n < 5 else "east")
found(range(1, 8))
CLOCKED.update(SITES)
detour(*EAST, 12, 13, 14)
for n in (2, 3, 4):
    add_post(n + 10, owner=1 if CONTROL and n == 2 else n)
    posts(n, "lend")
if not CONTROL:
    posts(1, "borrow n2 n3 n4")
start(*SITES)
flow(range(2, 8))
settle()
threading.Thread(target=pulse, daemon=True).start()
time.sleep(10)
rows = watch(60)
late = [fair for lag, fair in rows if all(lag.get(n, 1e3) > 15 for n in EAST)]
saw = f"of {len(rows)} orders, {sum(fair for _, fair in rows)} went under `fair`"
end(
    int(sum(late) * 7 > len(rows)),
    f"{saw}. The east read {len(late)} over 15 ms late, {sum(late)} of them under `fair`",
)

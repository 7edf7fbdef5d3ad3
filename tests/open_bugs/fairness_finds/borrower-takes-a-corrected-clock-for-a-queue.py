#!/usr/bin/env python3
"""Bug 101.2: a borrower whose clock was briefly fast holds its orders that much longer, long afterwards.

Node 1's clock is 150 ms fast for 3 s, and is then right again. Its lenders have no posts.
CONTROL=1 has the same steps and no lenders. WAIT sets the seconds from the correction to the reading.

Not in CI: it has not had its 20 runs.
"""

import os
import statistics
import time

from answers import answer, bid, taped
from clocks import set_clocks
from fleets import SITES, flow, found, posts, regions, settle, site, start
from rig import CONTROL, ask, end


def hold_ms():
    since = time.time()
    time.sleep(8)
    return statistics.median(it["time_ns"] / 1e6 - sent * 1e3 for sent, it, _ in taped(since, since + 5))


regions()
for n in range(1, 7):
    site(n, "west" if n < 5 else "east")
found(SITES)
for n in (2, 3, 4):
    posts(n, "lend")
if not CONTROL:
    posts(1, "borrow n2 n3 n4")
set_clocks([1], 0)
start(*SITES)
flow(range(2, 7), bid)
settle()
answer()
before = hold_ms()
set_clocks([1], 150)
time.sleep(3)
set_clocks([1], 0)
time.sleep(wait := int(os.environ.get("WAIT", 75)))
after = hold_ms()
print(ask(1, "posts"), ask(1, "status").split("\n")[1])
end(
    int(after > before + 50),
    f"orders were held {before:.0f} ms before, and {after:.0f} ms {wait} s afterwards",
)

#!/usr/bin/env python3
"""Bug 92.2: an owner that restarts while its post hears no ICMP credits none of its distant peers.

The post serves only node 4, in the east. Node 3 is 60 ms to the west, and the owner serves it itself.
The owner keeps its disk. CONTROL=1 kills the post instead, and node 3 then stays on time.

Not in CI: it and its control each held in 20 runs, but each takes nearly a minute on a busy machine.
"""

import time

from fleets import SITES, add_post, flow, found, is_even, lags, regions, site, start, stop, until, watch
from rig import CONTROL, ask, end, firewall

regions()
for n, region, ms in ((1, "west", None), (2, "west", None), (3, "west", 60), (4, "east", None)):
    site(n, region, ms)
site(9, "east")
found(range(1, 5))
add_post(9, owner=1)
start(*SITES)
flow((2, 3, 4))
until(lambda: '"p9" serves' in ask(1, "peers") and is_even(), "the post to serve")
if CONTROL:
    stop(9, signal=9)
else:
    firewall("h9", "ip protocol icmp drop")
time.sleep(20)
stop(1)
start(1)
until(lambda: watch(1), "node 1 to take orders")
time.sleep(8)
lag = lags(watch(2))
end(int(lag[3] > lag[2] + 15), f"8 s after the restart, the median lags in ms were {lag}")

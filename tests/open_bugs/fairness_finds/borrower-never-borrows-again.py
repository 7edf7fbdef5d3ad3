#!/usr/bin/env python3
"""Bug 92.1: with one lender of four down, a cut of a few seconds ends a node's borrowing for good.

The route to the east takes 20 ms, and the route back 50. Node 1's route to one post is cut for 4 s. It then
goes on halving its round trips, so the east reads 15 ms early. Nobody lies. CONTROL=1 has no cut.

Not in CI: it has yet to hold in 20 runs.
"""

import time

from fleets import SITES, flow, is_even, lags, lend, regions, start, stop, until, watch
from rig import CONTROL, end, firewall, sh

regions(detour_ms=20)
sh("ip route replace default via 21.0.1.2", "west")
lend(eastern=range(6, 12))
start(*SITES)
flow((2, 6))
until(is_even, "node 1 to borrow")
time.sleep(3)
stop(5)
time.sleep(4)
until(is_even, "three lenders to serve")
if not CONTROL:
    firewall("west", "ip saddr 20.1.0.2 ip daddr 20.12.0.2 drop", "forward")
time.sleep(4)
sh("nft flush ruleset", "west")
time.sleep(12)
lag = lags(watch(2))
end(int(lag[2] > lag[6] + 8), f"12 s after the cut, the median lags in ms were {lag}")

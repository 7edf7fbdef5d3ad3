#!/usr/bin/env python3
"""Bug 81.2: a busy Python publisher never leaves a node that is cut off.

It has two endpoints, each at a round trip of 100 ms, and submits 200 orders a second. The first node is cut
off from the venue. Long after its unconfirmed orders have expired, every order is still refused there.
CONTROL=1 submits 3 orders a second, which is less than one in each round trip.

Not in CI: a stall of this script for one round trip lets the publisher move.
"""

import time
from collections import Counter

import evencast
from traders import Link, outcome, rig, venue

venue(3, "clerks n2 n3")
publisher = evencast.Publisher([Link(n, round_trip_s=0.1).address for n in (1, 2)])
publisher.publish(b"before")
rig.block(rig.apart([1], [2, 3]))
cut_at, last = time.time(), []
while (passed := time.time() - cut_at) < 7:
    order = publisher.submit(b"quote", timeout_s=1)
    if passed > 6:
        last.append(order)
    time.sleep(1 / 3 if rig.CONTROL else 0.005)
rig.need(rig.confirm(2), "the second node confirms orders")
outcomes = Counter(map(outcome, last))
rig.end(not outcomes["confirmed"], f"the orders of the seventh second after the cut: {dict(outcomes)}")

#!/usr/bin/env python3
"""Bug 5.4: on a link that is slower than `sender.link_mbit_s`, copies queue, and peers read apart.

Two peers read orders of 4 KB through a shaper of 10 Mbit/s. CONTROL=1 has no shaper.
PAST=1 puts it on the provider's router, where the node cannot see the queue.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import os

from rig import CONTROL
from routers import carry, judge, publish, sh, start, venue, wait_for_orders, world

world(2, 5, 6, block=10)
carry()
venue("10.8.0.2:7400", "10.16.0.2:7400", "10.24.0.2:7400")
for n in (1, 2, 3):
    sh(f"$E venue vouch 10.{8 * n}.0.0/24 --last-link-us 0")
if not CONTROL:
    toward, at = ("r1c", "r1d") if os.environ.get("PAST") else ("r1d", "h1")
    sh(f"tc qdisc add dev to-{toward} root tbf rate 10mbit burst 1600 limit 1000000", at)
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
publish(1, "order", 100, size=4000)
judge(2, 3, most_ms=1)

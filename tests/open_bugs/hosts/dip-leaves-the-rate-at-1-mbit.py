#!/usr/bin/env python3
"""Bug 18.1: after its link was slow for two seconds, a node refuses most orders for minutes.

The link has 100 Mbit/s, and the node's setting says so. It falls to 1 Mbit/s while the node publishes 40
orders. Ten seconds after it has recovered, the node is offered 1,000 orders/s of 1 KB, which it took before.
CONTROL=1 leaves the link as it is.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, end, listed_trio, publish, publish_watched, sh, start, status, wait_for_orders

SHAPE = "tc qdisc replace dev to-r1d root tbf rate {}mbit burst {} limit 400000"
listed_trio()
sh(SHAPE.format(100, 16000), "h1")
sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 100/' 1.toml")
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
if publish_watched(1, "before", 2000, 1000, 1000)[0] < 2000:
    end(2, "the node refused orders before the dip")
if not CONTROL:
    sh(SHAPE.format(1, 1600), "h1")
publish(1, "during", 40, size=1000)
sh(SHAPE.format(100, 16000), "h1")
time.sleep(10)
confirmed, _ = publish_watched(1, "after", 3000, 1000, 1000)
rate = status(1)["costs"]["link_mbit_s"]
end(
    int(confirmed < 3000), f"{confirmed} of 3000 orders were confirmed, on a link taken to have {rate} Mbit/s"
)

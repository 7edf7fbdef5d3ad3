#!/usr/bin/env python3
"""Bug 21.9: an owner that publishes under three batches in 20 s says `fair`, though its post sends all late.

The post's link has 10 Mbit/s, and its setting says so. There is one order of 4 KB every 11 s. CONTROL=1 has
no slow link.

Not in CI: its set-up has not had 20 runs.
"""

import statistics
import time

import rig

rig.venue_with_a_post()
if not rig.CONTROL:
    rig.sh("tc qdisc add dev to-gp root tbf rate 10mbit burst 1600 limit 1000000", "p")
    rig.sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 10/' p/post.toml")
rig.start_post()
for n in (1, 2, 3, 4):
    rig.start(n)
rig.wait_for_orders((1, 2, 3, 4))
rig.wait_for_the_post()
said = []
for _ in range(5):
    rig.publish(1, "order", 1, 4000)
    for _ in range(10):
        time.sleep(1.05)
        said.append(rig.status(1)["health"]["fairness"] == "fair")
near, far = rig.arrivals(3, "order"), rig.arrivals(2, "order")
late = statistics.median(far[order] - near[order] for order in near)
rig.end(
    int(late > 2 and all(said)),
    f"the post's peer read {late:.1f} ms late, and the owner said fair {sum(said)} times of {len(said)}",
)

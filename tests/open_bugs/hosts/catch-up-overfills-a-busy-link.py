#!/usr/bin/env python3
"""Bug 15.8: a catch-up takes half of a link even where live orders need more than the other half.

The publisher's link has 20 Mbit/s, and its setting says so. It publishes 500 orders/s of 1 KB to three
peers, one of which comes back after 15 s. With CONTROL=1 that one has never been away.

Not in CI: it times real daemons, so it needs two cores to spare.
"""

import statistics

import rig

rig.world(2, 5, 12, 8)
rig.venue(*(f"10.{8 * n}.0.2:7400" for n in (1, 2, 3, 4)))
rig.sh("for n in 8 16 24 32; do $E venue vouch 10.$n.0.0/24 --last-link-us 0; done")
rig.sh("tc qdisc add dev to-r1d root tbf rate 20mbit burst 3200 limit 4000000", "h1")
rig.sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 20/' 1.toml")
nodes = [rig.start(n) for n in (1, 2, 3, 4)]
rig.wait_for_orders((1, 2, 3, 4))
if not rig.CONTROL:
    nodes[3].terminate()
    nodes[3].wait()
rig.publish_watched(1, "missed", 7500, 1000, 500)
if not rig.CONTROL:
    rig.start(4)
_, fair = rig.publish_watched(1, "order", 5000, 1000, 500)
apart = list(map(abs, rig.leads(2, 3, "order")))
skewed = statistics.mean(it > 10 for it in apart)
rig.end(
    int(skewed > 0.05),
    f"{skewed:.0%} of the orders were read over 10 ms apart, and up to {max(apart):.0f}; fair for {fair:.0%}",
)

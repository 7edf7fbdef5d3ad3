#!/usr/bin/env python3
"""Bug 15.6: an instant does not wait for its batch's way to the posts, so a burst makes their peers late.

The owner's link has 100 Mbit/s, and its setting says so. It gets 200 orders of 1 KB at once, five times.
CONTROL=1 has no post.

Not in CI: it times real daemons, so it needs two cores to spare.
"""

import statistics

import rig

rig.venue_with_a_post()
rig.sh("tc qdisc add dev to-r1d root tbf rate 100mbit burst 3200 limit 4000000", "h1")
rig.sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 100/' 1.toml")
if rig.CONTROL:
    rig.sh("$E posts revoke p --config 1.toml")
rig.start_post()
for n in (1, 2, 3, 4):
    rig.start(n)
rig.wait_for_orders((1, 2, 3, 4))
if not rig.CONTROL:
    rig.wait_for_the_post()
fair = rig.publish_bursts(1, 5, 200)
late = statistics.quantiles(rig.leads(3, 2, "order"), n=10)[-1]
rig.end(
    int(late > 12), f"a tenth of the orders were over {late:.1f} ms late; fair after {fair:.0%} of the bursts"
)

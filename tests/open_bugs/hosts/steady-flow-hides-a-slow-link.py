#!/usr/bin/env python3
"""Bug 15.2: a steady flow of orders hides a slow link on the node's own host, so the node never learns its
rate.

The host's link has 10 Mbit/s, and the setting is the default. The node is offered 1,500 orders/s of 300
bytes. CONTROL=1 gives the node the true rate.

Not in CI: its set-up has not had 20 runs.
"""

import statistics

from rig import CONTROL, end, leads, listed_trio, publish_watched, sh, start, status, wait_for_orders

listed_trio()
sh("tc qdisc add dev to-r1d root tbf rate 10mbit burst 1600 limit 1000000", "h1")
if CONTROL:
    sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 10/' 1.toml")
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
_, fair = publish_watched(1, "order", 15000, 300, 1500)
apart, it = statistics.median(map(abs, leads(2, 3, "order"))), status(1)
end(
    int(apart > 5),
    f"nodes 2 and 3 read {apart:.1f} ms apart. Node 1 said fair for {fair:.0%} of the time, saw "
    f"{it['totals']['sender']['link_queues']} queues, and plans for {it['costs']['link_mbit_s']} Mbit/s",
)

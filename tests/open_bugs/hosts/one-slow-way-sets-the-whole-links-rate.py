#!/usr/bin/env python3
"""Bug 18.2: a slow way to one peer makes a node take its whole link for as slow, and refuse orders.

The link has 100 Mbit/s, and the node's setting says so. The host shapes what goes to one of its four peers to
1 Mbit/s. The node is offered 300 orders/s of 1 KB, for the other three to confirm. CONTROL=1 drops all that
goes to that peer instead.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, publish_watched, sh, start, status, venue, wait_for_orders, world

NODES = range(1, 6)
world(2, 5, 6, 5, 5)
venue(*(f"10.{8 * n}.0.2:7400" for n in NODES))
for n in NODES:
    sh(f"$E venue vouch 10.{8 * n}.0.0/24 --last-link-us 0")
sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 100/' 1.toml")
for n in NODES:
    start(n)
wait_for_orders(NODES)
if publish_watched(1, "before", 600, 1000, 300)[0] < 600:
    end(2, "the node refused orders at first")
if CONTROL:
    sh("ip route add blackhole 10.40.0.2", "r1d")
else:
    sh(
        "tc qdisc add dev to-r1d root handle 1: htb default 1 &&"
        "tc class add dev to-r1d parent 1: classid 1:1 htb rate 100mbit &&"
        "tc class add dev to-r1d parent 1: classid 1:2 htb rate 1mbit &&"
        "tc filter add dev to-r1d parent 1: protocol ip u32 match ip dst 10.40.0.2 flowid 1:2",
        "h1",
    )
publish_watched(1, "first", 3000, 1000, 300)
confirmed, _ = publish_watched(1, "then", 3000, 1000, 300)
rate = status(1)["costs"]["link_mbit_s"]
end(
    int(confirmed < 3000), f"{confirmed} of 3000 orders were confirmed, on a link taken to have {rate} Mbit/s"
)

#!/usr/bin/env python3
"""Bug 5.8: probes do not follow a firewall's choice of uplink.

Nodes 2 and 3 share an address, and a mark puts their ports on uplinks that differ by 10 ms. The node says
`unknown`, but they still read apart. CONTROL=1 marks nothing.
"""

import time

from rig import CONTROL
from routers import box, carry, judge, link, publish, sh, site, start, venue, wait_for_orders, world

world()
box("h1")
site(2, 5, block=10)
site(3, 15, block=10)
for name, third, ms in (("quick", 0, 2), ("slow", 8, 12)):
    box(name)
    link("core", name, f"10.12.{third}", ms)
    link(name, "h1", f"10.12.{third + 4}")
    sh(f"ip route add default via 10.12.{third}.1; ip route add 10.8.0.2 via 10.12.{third + 4}.2", name)
    sh(f"ip route add 10.12.{third + 4}.0/24 via 10.12.{third}.2", "core")
sh("ip route add 10.8.0.0/24 via 10.12.0.2", "core")
sh(
    "ip addr add 10.8.0.2/32 dev lo; ip route add default src 10.8.0.2 via 10.12.4.1;"
    "ip route add default src 10.8.0.2 via 10.12.12.1 table 52; ip rule add fwmark 1 table 52",
    "h1",
)
if not CONTROL:
    chain = "add chain ip rig out { type route hook output priority mangle; }"
    sh(f"nft 'add table ip rig; {chain}; add rule ip rig out udp dport 7401 meta mark set 1'", "h1")
carry()
venue("10.8.0.2:7400", "10.16.0.2:7400", "10.16.0.2:7401", "10.24.0.2:7400")
for n, host in enumerate(("h1", "h2", "h2", "h3"), 1):
    start(n, host)
wait_for_orders((1, 2, 3))
time.sleep(15)
publish(1, "order", 40)
judge(2, 3, most_ms=2)

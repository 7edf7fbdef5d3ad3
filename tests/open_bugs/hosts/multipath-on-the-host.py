#!/usr/bin/env python3
"""Bug 5.8: probes do not follow a host's own choice of uplink by a hash of the ports.

Nodes 2 and 3 share an address, and their ports fall on uplinks that differ by 10 ms. The node says
`degraded`, but they still read apart. CONTROL=1 leaves the slow uplink out of the route.
"""

import time

from rig import CONTROL, box, judge, link, publish, sh, site, start, venue, wait_for_orders, world

world()
box("h1")
site(2, 5)
site(3, 15)
for name, third, ms in (("quick", 0, 2), ("slow", 8, 12)):
    box(name)
    link("core", name, f"10.12.{third}", ms)
    link(name, "h1", f"10.12.{third + 4}")
    sh(f"ip route add default via 10.12.{third}.1; ip route add 10.8.0.2 via 10.12.{third + 4}.2", name)
    sh(f"ip route add 10.12.{third + 4}.0/24 via 10.12.{third}.2", "core")
sh("ip route add 10.8.0.0/24 via 10.12.0.2", "core")
sh(
    "ip addr add 10.8.0.2/32 dev lo; echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy;"
    "ip route add default src 10.8.0.2 nexthop via 10.12.4.1 nexthop via 10.12.12.1",
    "h1",
)
ports = {
    "to-slow"
    in sh(f"ip route get 10.16.0.2 from 10.8.0.2 ipproto udp sport 7400 dport {port}", "h1").stdout: port
    for port in range(7400, 7432)
}
if CONTROL:
    sh("ip route replace default src 10.8.0.2 via 10.12.4.1", "h1")
venue("10.8.0.2:7400", f"10.16.0.2:{ports[False]}", f"10.16.0.2:{ports[True]}", "10.24.0.2:7400")
for n, host in enumerate(("h1", "h2", "h2", "h3"), 1):
    start(n, host)
wait_for_orders((1, 2, 3))
time.sleep(15)
publish(1, "order", 40)
judge(2, 3, most_ms=2)

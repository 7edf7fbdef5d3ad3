#!/usr/bin/env python3
"""Bug 192.1: a host whose route to its gateway's own address is unusual never takes an order.

Node 1's host reaches both peers by a route that works for every other program. The second argument picks
it:

- `narrow`, the default: the peers' prefix goes by an `onlink` gateway, and that link has no default route.
- `blackhole`: the default route has an `onlink` gateway in 10.0.0.0/8, and the host drops that block.
- `table`: a policy table has its default route by another gateway, and the peers' prefix by this one.
- `self`: the default route names the host's own address, and the router answers ARP for everything.

With CONTROL=1 the gateway has a route on the link.

Not in CI: it has not had 20 runs.
"""

import sys

from rig import CONTROL, end, need, say, status, until
from routers import carry, sh, start, venue, world

KIND, LINK, GATEWAY = (sys.argv[2:] or ["narrow"])[0], "dev to-r1d", "20.8.0.1"
BARE = f"ip addr flush {LINK}; ip addr add 20.8.0.2/32 {LINK}"
ROUTES, CURE = {
    "narrow": (f"{BARE}; ip route add 20.16.0.0/12 via {GATEWAY} {LINK} onlink", f"add {GATEWAY} {LINK}"),
    "blackhole": (
        f"{BARE}; ip route add default via 10.255.255.1 {LINK} onlink; ip route add blackhole 10.0.0.0/8",
        f"add 10.255.255.1 {LINK}",
    ),
    "table": (
        f"ip route add default via 20.8.0.77 table 9; ip route add 20.16.0.0/12 via {GATEWAY} table 9;"
        "ip rule add from 20.8.0.2 table 9",
        f"add 20.8.0.0/24 {LINK} table 9",
    ),
    "self": ("ip route replace default via 20.8.0.2", f"replace default via {GATEWAY}"),
}[KIND]

world(2, 5, 25)
sh("ip addr add 10.255.255.1/32 dev lo", "r1d")
if KIND == "self":
    sh("cd /proc/sys/net/ipv4; echo 1 >conf/to-h1/proxy_arp; echo 0 >neigh/to-h1/proxy_delay", "r1d")
sh(ROUTES + (f"; ip route {CURE}" if CONTROL else ""), "h1")
carry()
venue(*(f"20.{8 * n}.0.2:7400" for n in (1, 2, 3)))
for n in (1, 2, 3):
    sh(f"$E venue vouch 20.{8 * n}.0.0/24 --gateway 20.{8 * n}.0.1 --last-link-us 0")
for n in (1, 2, 3):
    start(n)
need(until(lambda: status(1)["health"]["confirming"], 60), "a node that reaches its peers")
need(until(lambda: status(2)["health"]["refusal"] is None, 60), "a peer that takes orders")
takes_orders = until(lambda: status(1)["health"]["refusal"] is None, 40)
say("its host's neighbours:", "; ".join(sh("ip -4 neigh", "h1").splitlines()))
end(not takes_orders, f"node 1's refusal is {status(1)['health']['refusal']}")

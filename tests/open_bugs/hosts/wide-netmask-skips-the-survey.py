#!/usr/bin/env python3
"""Bug 15.9: a node whose netmask covers far members takes orders before it knows their distances.

Node 1 has a /8, and its router answers ARP for the far parts of that. CONTROL=1 leaves it its /24.

Not in CI: its set-up has not had 20 runs.
"""

import statistics
import time

import rig

rig.world(2, 5, 30)
rig.venue("10.8.0.2:7400", "10.16.0.2:7400", "10.24.0.2:7400")
rig.sh("for n in 8 16 24; do $E venue vouch 10.$n.0.0/24 --last-link-us 0; done")
if not rig.CONTROL:
    rig.sh("ip addr flush dev to-r1d; ip addr add 10.8.0.2/8 dev to-r1d", "h1")
    rig.sh("cd /proc/sys/net/ipv4; echo 1 >conf/to-h1/proxy_arp; echo 0 >neigh/to-h1/proxy_delay", "r1d")
for n in (2, 3, 1):
    rig.start(n)
began = time.time()
while '"refusal":null' not in rig.ask(1, "status --json").stdout.replace(" ", ""):
    if time.time() > began + 90:
        rig.end(2, "node 1 did not start")
    time.sleep(0.1)
waited = time.time() - began
_, fair = rig.publish_watched(1, "order", 80, 0, 20)
skewed = statistics.mean(abs(it) > 10 for it in rig.leads(2, 3, "order"))
rig.end(
    int(skewed > 0.1),
    f"it took orders after {waited:.1f} s; {skewed:.0%} were read over 10 ms apart; fair for {fair:.0%}",
)

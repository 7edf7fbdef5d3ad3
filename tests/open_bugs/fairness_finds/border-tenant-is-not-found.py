#!/usr/bin/env python3
"""Bug 31.9: an unlisted tenant of the router above a publisher's reads early by a queue in its uplink.

Every router answers. Node 3 hangs on the router above node 1's, and its host fills that router's uplink of
8 Mbit/s. All other sites are listed, or none with OPEN=1. CONTROL=1 lists node 3 too, and its router among
node 1's anchors.

Not in CI: its control fails on a very busy machine.
"""

import os
import subprocess
import sys
import time

import rig
from rig import CONTROL, carry, end, is_fair, lead, link, run_venue, sh, world

# It keeps 20 pings under way to a router past the uplink, which makes a queue of 28 ms.
FILL = """
import socket
out = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP)
out.connect(("20.12.0.2", 0))
ping = bytes([8, 0, 0xF7, 0xFF]) + bytes(1366)
for _ in range(19):
    out.send(ping)
while True:
    out.send(ping)
    while len(out.recv(2000)) < 1000:
        pass
"""


def vouch_for_the_site(line, *rest, **more):
    if "vouch 20.24.0" in line:
        line = line + " --last-router 20.12.8.2" if CONTROL else "true"
    if "vouch 20.8.0" in line:
        line += " --last-router 20.12.12.2" + " --anchor 20.12.8.2=0" * bool(CONTROL)
    return sh(line, *rest, **more)


rig.sh = vouch_for_the_site
rig.link = lambda a, b, net, ms=None: link("r1c" if b == "h3" else a, b, net, ms)
world(1, 25, 1, 30)
for hop, router in enumerate(("core", "r1a", "r1b")):
    sh(f"ip route add 20.24.0.0/24 via 20.12.{4 * hop}.2", router)
# The site must reach its own upper routers.
sh("ip route add 20.12.0.0/21 via 20.12.8.1", "r1c")
sh("ip route add 20.12.0.0/24 via 20.12.4.1", "r1b")
sh("tc qdisc add dev to-r1b root tbf rate 8mbit burst 3000 limit 1mb", "r1c")
carry()
run_venue(4, listed="OPEN" not in os.environ)
time.sleep(5)
subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", FILL])
time.sleep(15)
rounds = [(lead(), is_fair()) for _ in range(5)]
early = sum(ms is not None and ms > 8 for ms, _ in rounds)
end(int(early >= 3), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

#!/usr/bin/env python3
"""Bug 35.7: when a distant anchor falls silent, a queue that is shorter than its length passes for distance.

Node 3 is on node 1's router. Their last link is truly vouched for as 0, and their anchor as 15 ms. Node 3's
host fills the uplink of 8 Mbit/s. Then the anchor stops making ICMP. CONTROL=1 lets it answer.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import sys
import time

import rig
from rig import CONTROL, carry, end, firewall, is_fair, lead, link, run_venue, sh, world

# It keeps 20 pings under way to a router past the uplink, which makes a queue of 28 ms.
FILL = """
import socket
out = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP)
out.connect(("20.12.12.1", 0))
ping = bytes([8, 0, 0xF7, 0xFF]) + bytes(1366)
for _ in range(19):
    out.send(ping)
while True:
    out.send(ping)
    while len(out.recv(2000)) < 1000:
        pass
"""


def vouch_for_one_router(line, *rest, **more):
    if "vouch 20.8.0" in line or "vouch 20.24.0" in line:
        line = line.partition("--anchor")[0] + "--anchor 20.12.4.2=15000 --last-router 20.12.12.2"
    return sh(line, *rest, **more)


rig.sh = vouch_for_one_router
rig.link = lambda a, b, net, ms=None: link("r1d" if b == "h3" else a, b, net, 15 if b == "r1c" else ms)
world(1, 25, 1, 30)
for hop, router in enumerate(("core", "r1a", "r1b", "r1c")):
    sh(f"ip route add 20.24.0.0/24 via 20.12.{4 * hop}.2", router)
# The site must reach its own upper routers.
sh("ip route add 20.12.0.0/21 via 20.12.8.1", "r1c")
sh("ip route add 20.12.0.0/24 via 20.12.4.1", "r1b")
sh("tc qdisc add dev to-r1c root tbf rate 8mbit burst 3000 limit 1mb", "r1d")
carry()
run_venue(4, anchors=True)
time.sleep(5)
subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", FILL])
time.sleep(15)
if not CONTROL:
    firewall("r1b", "ip protocol icmp drop", hook="output")
time.sleep(75)
rounds = [(lead(), is_fair()) for _ in range(5)]
wrong = sum(ms is not None and ms > 4 for ms, _ in rounds)
end(int(wrong >= 3), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

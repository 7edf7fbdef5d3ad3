#!/usr/bin/env python3
"""Bug 31.7: where no router that a listed sender can check answers, a neighbour's queue pays.

Node 3 is listed on node 1's router, and its host fills their uplink of 8 Mbit/s. No site has an anchor,
and the hop past the uplink makes no ICMP. Node 1 says `degraded`. CONTROL=1 lets that router answer.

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
out.connect(("20.12.0.2", 0))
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
        line += " --last-router 20.12.12.2"
    return sh(line, *rest, **more)


rig.sh = vouch_for_one_router
rig.link = lambda a, b, net, ms=None: link("r1d" if b == "h3" else a, b, net, ms)
world(1, 25, 1, 30)
for hop, router in enumerate(("core", "r1a", "r1b", "r1c")):
    sh(f"ip route add 20.24.0.0/24 via 20.12.{4 * hop}.2", router)
# The site must reach its own upper routers.
sh("ip route add 20.12.0.0/21 via 20.12.8.1", "r1c")
sh("ip route add 20.12.0.0/24 via 20.12.4.1", "r1b")
sh("tc qdisc add dev to-r1c root tbf rate 8mbit burst 3000 limit 1mb", "r1d")
carry()
if not CONTROL:
    firewall("r1c", "ip protocol icmp drop", hook="output")
run_venue(4)
time.sleep(15)
subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", FILL])
time.sleep(45)
rounds = [(lead(), is_fair()) for _ in range(5)]
early = sum(ms is not None and ms > 8 for ms, _ in rounds)
end(int(early >= 3), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

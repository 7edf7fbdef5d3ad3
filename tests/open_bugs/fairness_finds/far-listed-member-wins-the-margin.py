#!/usr/bin/env python3
"""Bug 35.4: a queue into an unlisted sender's site puts its listed peers ahead of the unlisted ones.

Nobody is on node 1's router. Nodes 1 and 2 are not listed. Node 3 is, lies 21 ms away, and fills the link
of 8 Mbit/s into node 1's router with pings. CONTROL=1 lists node 2 as well.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import sys
import time

import rig
from rig import CONTROL, carry, end, is_fair, lead, run_venue, sh, world

UNLISTED = [1] if CONTROL else [1, 2]
# It keeps 50 pings under way to node 1's gateway, which makes a queue of about 28 ms.
FILL = """
import socket
out = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP)
out.connect(("20.8.0.1", 0))
ping = bytes([8, 0, 0xF7, 0xFF]) + bytes(1366)
for _ in range(49):
    out.send(ping)
while True:
    out.send(ping)
    while len(out.recv(2000)) < 1000:
        pass
"""


def vouch_for_some(line, *rest, **more):
    return "" if any(f"vouch 20.{8 * n}.0" in line for n in UNLISTED) else sh(line, *rest, **more)


rig.sh = vouch_for_some
world(1, 25, 20, 30)
sh("tc qdisc add dev to-r1d root tbf rate 8mbit burst 3000 limit 1mb", "r1c")
carry()
run_venue(4)
subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", FILL])
time.sleep(25)
rounds = [(lead(), is_fair()) for _ in range(5)]
early = sum(ms is not None and ms > 10 for ms, _ in rounds)
end(int(early >= 3), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

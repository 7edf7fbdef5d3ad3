#!/usr/bin/env python3
"""Bug 15.1: after an upload has shared its link, a node takes that link for one of 1 Mbit/s, and refuses
orders.

The link has 100 Mbit/s, and the node's setting says so. One TCP flow fills it for 6 s. Ten seconds after
that has ended, the node is offered 1,000 orders/s of 1 KB, which it took before. CONTROL=1 has no upload.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import sys
import time

from rig import CONTROL, end, listed_trio, publish, publish_watched, sh, start, status, wait_for_orders

SINK = "import socket\nc = socket.create_server(('', 9000)).accept()[0]\nwhile c.recv(1 << 20): pass"
UPLOAD = """import socket, time
c, stop = socket.create_connection(('10.8.0.1', 9000)), time.time() + 6
c.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b'reno')
while time.time() < stop: c.sendall(bytes(1 << 16))"""

listed_trio()
sh("tc qdisc add dev to-r1d root tbf rate 100mbit burst 16000 limit 400000", "h1")
sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 100/' 1.toml")
subprocess.Popen(["ip", "netns", "exec", "r1d", sys.executable, "-c", SINK])
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
if publish_watched(1, "before", 2000, 1000, 1000)[0] < 2000:
    end(2, "the node refused orders before the upload")
if not CONTROL:
    subprocess.Popen(["ip", "netns", "exec", "h1", sys.executable, "-c", UPLOAD])
publish(1, "during", 120, size=1000)
time.sleep(10)
confirmed, _ = publish_watched(1, "after", 3000, 1000, 1000)
rate = status(1)["costs"]["link_mbit_s"]
end(
    int(confirmed < 3000), f"{confirmed} of 3000 orders were confirmed, on a link taken to have {rate} Mbit/s"
)

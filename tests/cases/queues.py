"""Members hold queues in the uplinks of Linux routers."""

import subprocess
import sys
import time

from rig import need, say
from routers import carry, is_fair, lead, run_venue, sh
from tenant import tenants_world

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
POSE = """
import socket
probes = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)
out, other = (socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP) for _ in "ab")
other.bind(("20.32.0.3", 0))
while True:
    probe, sender = probes.recvfrom(2000)
    if probe[8] == 1 and sender[0] == "20.8.0.2":
        rest = bytes(4) + probe[:500] + bytes(len(probe[:500]) % 2)
        check = -(0x0B00 + int.from_bytes(rest, "big")) % 0xFFFF
        out.sendto(bytes([11, 0]) + check.to_bytes(2, "big") + rest, sender)
        out, other = other, out
"""


def case_far_colluder_hides_a_tenants_queue():
    """Bug 112.4. Node 3 fills the uplink of the router above node 1's. Node 4 is nine hops from node 1.

    Its host then says that node 1's probes have expired there, from two addresses by turns.
    """
    tenants_world(far_gateway="r4c")
    sh("tc qdisc add dev to-r1b root tbf rate 8mbit burst 3000 limit 1mb", "r1c")
    sh("ip addr add 20.32.0.3/24 dev to-r4c", "h4")
    carry()
    run_venue(4)
    time.sleep(10)
    for host, program in [("h3", FILL), ("h4", POSE)]:
        subprocess.Popen(["ip", "netns", "exec", host, sys.executable, "-c", program])
        time.sleep(0.5)
    time.sleep(40)
    rounds = [(lead(), is_fair()) for _ in range(10)]
    need(sum(ms is not None for ms, _ in rounds) >= 6, f"orders at both nodes: {rounds}")
    say(found := f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")
    assert sum(ms is not None and ms > 8 for ms, _ in rounds) < 6, found

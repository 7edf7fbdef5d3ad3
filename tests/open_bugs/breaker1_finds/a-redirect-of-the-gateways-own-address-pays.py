#!/usr/bin/env python3
"""Bug 192.2: a neighbour redirects the gateway's own address, and a friend reads 40 ms early.

Node 1's host has one subnet, one default route and Linux's default for `accept_redirects`. A host on its
switch forges "fragmentation needed" about the gateway's address, and then a redirect for it. Every steered
packet then goes to that host, which passes on those for node 2's routers 80 ms later. No ARP is forged.
CONTROL=1 sends only the redirect.

Not in CI: it has not had 20 runs.
"""

import statistics
import time

from rig import CONTROL, end, say, status
from routers import box, carry, leads, link, publish, run_venue, sh, world

FORGE = """
import socket, struct, sys, time
def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 65535) + (total >> 16)
    return struct.pack("!H", ~(total + (total >> 16)) & 65535)
def header(source, to, length):
    ends = map(socket.inet_aton, (source, to))
    return struct.pack("!BBHHHBBH4s4s", 0x45, 0, 20 + length, 0, 0, 64, 1, 0, *ends)
def send(kind, code, word):
    body = word + header("20.8.0.2", "20.8.0.1", 8) + bytes(8)
    message = bytes([kind, code]) + checksum(bytes([kind, code, 0, 0]) + body) + body
    raw.sendto(header("20.8.0.1", "20.8.0.2", len(message)) + message, ("20.8.0.2", 0))
    time.sleep(0.2)
raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
if sys.argv[1] == "both":
    send(3, 4, struct.pack("!HH", 0, 1400))
for _ in range(3):
    send(5, 1, socket.inet_aton("20.8.0.3"))
"""

world(2, 10, 10)
box("next"), box("loop")
sh("ip link add lan up type bridge; ip addr flush dev to-h1; ip link set to-h1 master lan", "r1d")
sh("ip link add to-next netns r1d type veth peer name to-r1d netns next")
sh("ip addr add 20.8.0.1/24 dev lan; ip link set to-next master lan up", "r1d")
sh("ip addr add 20.8.0.3/24 dev to-r1d; ip link set to-r1d up; ip route add default via 20.8.0.1", "next")
# `loop` is a part of the neighbour's host, and delays what is for the routers of node 2's site.
link("next", "loop", "10.9.0", 40)
sh("ip route add default via 10.9.0.1", "loop")
sh("ip route add 20.16.0.0/13 via 10.9.0.2 table 5; ip route add throw 20.16.0.2 table 5", "next")
sh("ip rule add iif to-r1d from 20.8.0.2 table 5", "next")
for host in ("next", "loop"):
    sh("for it in /proc/sys/net/ipv4/conf/*; do echo 0 > $it/send_redirects; done", host)
# The rig makes every box a router, and a host is none.
sh("echo 0 > /proc/sys/net/ipv4/ip_forward", "h1")
carry()
run_venue(3, anchors=True)

sh(f"python3 - {'redirect' if CONTROL else 'both'}", "next", input=FORGE)
say(sh("ip route get 20.8.0.1", "h1").strip())
for turn in range(4):
    time.sleep(3)
    publish(1, f"turn{turn}x", 25)
    word = status(1)["health"]["fairness"]
    lead = statistics.median(leads(2, 3, f"turn{turn}x"))
    say(text := f"node 2 reads {lead:.1f} ms before node 3, and node 1 says {word}")
end(lead > 10, text)

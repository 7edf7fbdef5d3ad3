#!/usr/bin/env python3
"""Bug 10.7: a member whose last router is silent hides a shorter route by answering traces late.

The venue lists no sites. Node 3's last router makes no ICMP, and its host answers no probe. Its route then
shortens from 60 ms to 5. The host answers each probe that reaches it with `time exceeded`, from its own
address and 110 ms late. CONTROL=1 leaves those answers out.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import subprocess
import sys

from rig import CONTROL, carry, firewall, judge, run_venue, spare_way, take_spare_way, world

LIAR = """
import socket, struct, threading
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
while True:
    packet = tap.recv(2048)
    if packet[9] == 17 and packet[16:20] == bytes([20, 24, 0, 2]) and packet[22:24] != (7400).to_bytes(2):
        quote = packet[:8] + b"\\1" + packet[9:28]
        total = (0x0B00 + sum(struct.unpack("!14H", quote))) % 0xFFFF
        error = struct.pack("!HHI", 0x0B00, 0xFFFF - total, 0) + quote
        threading.Timer(0.11, out.sendto, [error, (socket.inet_ntoa(packet[12:16]), 0)]).start()
"""
world(1, 2, 60, 30)
spare_way(5)
carry()
firewall("r3d", "ip protocol icmp drop", hook="output")
firewall("h3", "icmp type echo-request drop")
firewall("h3", "udp dport != 7400 drop")
run_venue(4, listed=False)
if not CONTROL:
    subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", LIAR])
take_spare_way()
judge(35)

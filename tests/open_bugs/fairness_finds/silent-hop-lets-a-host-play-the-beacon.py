#!/usr/bin/env python3
"""Bug 18.4: one silent router on the way to its beacon lets a member's host hide a shorter route.

The venue lists no sites. Node 3's last router makes no ICMP. Once it has been surveyed, the first router of
its town falls silent too, and its route shortens from 60 ms to 5, straight to that last router. Its host
answers each probe that reaches it with `time exceeded`, from its own address and 110 ms late. CONTROL=1
leaves those answers out.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import sys

from rig import CONTROL, carry, firewall, judge, link, run_venue, sh, world

LIAR = """
import socket, struct, threading
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
while True:
    packet = tap.recv(2048)
    if packet[9] == 17 and packet[16:20] == bytes([20, 24, 0, 2]) and packet[8] < 8:
        quote = packet[:8] + b"\\1" + packet[9:28]
        total = (0x0B00 + sum(struct.unpack("!14H", quote))) % 0xFFFF
        error = struct.pack("!HHI", 0x0B00, 0xFFFF - total, 0) + quote
        threading.Timer(0.11, out.sendto, [error, (socket.inet_ntoa(packet[12:16]), 0)]).start()
"""
world(1, 2, 60, 30)
link("core", "r3d", "20.200.0", 5)
carry()
firewall("r3d", "ip protocol icmp drop", hook="output")
firewall("h3", "icmp type echo-request drop")
firewall("h3", "udp dport != 7400 drop")
run_venue(4, listed=False)
firewall("r3a", "ip protocol icmp drop", hook="output")
if not CONTROL:
    subprocess.Popen(["ip", "netns", "exec", "h3", sys.executable, "-c", LIAR])
sh("ip route add 20.24.0.0/24 via 20.200.0.2", "core")
sh("ip route replace default via 20.200.0.1", "r3d")
judge(30)

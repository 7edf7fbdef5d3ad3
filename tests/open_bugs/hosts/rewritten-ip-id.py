#!/usr/bin/env python3
"""Bug 5.8: behind a firewall that gives each packet a new IP id, far peers earn no credit.

CONTROL=1 leaves the id alone.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import os
import struct

from rig import CONTROL, judge, publish, start, venue, wait_for_orders, world


def renumber(packet):
    if CONTROL or packet[12:16] != bytes([10, 8, 0, 2]):
        return packet
    head = packet[:4] + os.urandom(2) + packet[6:10] + b"\0\0" + packet[12:20]
    return head[:10] + struct.pack("!H", -sum(struct.unpack("!10H", head)) % 0xFFFF) + packet[12:]


world(2, 5, 25, alter=renumber)
venue("10.8.0.2:7400", "10.16.0.2:7400", "10.24.0.2:7400")
for n in (1, 2, 3):
    start(n)
wait_for_orders((1, 2, 3))
publish(1, "order", 40)
judge(2, 3, most_ms=3)

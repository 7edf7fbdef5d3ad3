#!/usr/bin/env python3
"""Bug 186.2: one member that is no clerk must not stop an honest node's confirmations.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names.

The false member publishes for 3 s within the permitted rate, behind one batch that its own firewall holds
back, so that one block has many MB. It then asks node 5 for the start of that block 300 times a second.
Node 5 reads and checks the whole entry for each request. CONTROL=1 asks as often for the same block from
its second piece, and gets as many bytes.
"""

import glob
import os
import struct
import time
from pathlib import Path

from false_frames import confirmations, meanwhile, send, sized, summary, thread_s, varint, venue
from rig import CONTROL, Link, block, end, frame, need, new_id, say

TARGETS = [int(it) for it in os.environ.get("TARGETS", "5").split()]


def largest_entry(n):
    """Its bytes, and its first block."""
    entries = []
    for path in glob.glob(f"data{n}/tape/*.tape"):
        data, at = Path(path).read_bytes(), 8
        while at + 32 <= len(data):
            first, _, _, length = struct.unpack_from("<QQII", data, at)
            entries.append((length, first))
            at += 32 + length
    return max(entries)


def attack():
    ask = bytes([62]) + sized(b"\0" + varint(number) + varint(1180 if CONTROL else 0) + b"\1\0")
    while True:
        send(*((to, 3, ask) for to in TARGETS)), time.sleep(0.01)


venue()
link = Link(6)
# Pings are of the full size, so the member does not find itself cut off. Repairs go in lane 1.
DROPPED = "ip saddr 127.0.1.6 udp dport 7400 udp length != 1260"
block(more=f"{DROPPED} drop"), link.send(new_id(), b"the hole"), time.sleep(0.2)
block(more=f"{DROPPED} @th,72,8 1 drop")
began = time.time()
while time.time() < began + 3:
    link.socket.settimeout(10)
    link.socket.sendall(b"".join(frame(2, os.urandom(16) + bytes(4000)) for _ in range(35)))
    link.read(0.001), time.sleep(0.008)
block()
time.sleep(8)
length, number = largest_entry(TARGETS[0])
say(f"the entry of block {number} has {length / 1e6:.1f} MB")
need(length > 2e6, "a large entry")
before = confirmations(5, 3)
say("before:", summary(before))
need(before[-1] < 2, "a calm venue")
spent = thread_s(TARGETS[0], "tape")
meanwhile(attack)
after = confirmations(5, 20)
say("during:", summary(after), f"; the tape's thread took {thread_s(TARGETS[0], 'tape') - spent:.1f} s")
end(
    after[-1] > 3,
    f"{sum(it > 3 for it in after)} of {len(after)} orders at node 5 were not confirmed within 3 s",
)

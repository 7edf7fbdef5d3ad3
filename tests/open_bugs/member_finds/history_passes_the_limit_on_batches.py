#!/usr/bin/env python3
"""Bug 186.5: one member must not take over a third of an honest node's core thread.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names, and the
packages blake3 and cryptography.

The false member signs 450,000 batches of one order, dated an hour ago. It sends node 5 the last, so that it
is asked for the rest, and then gives those as repairs, 30,000 a second. Node 5 has one of this script's
cores to itself. CONTROL=1 sends the same batches as timed copies, which the limit of about 1,000 a second
stops.
"""

import glob
import os
import struct
import time
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from false_frames import confirmations, meanwhile, send, sized, summary, thread_s, venue
from rig import CONTROL, confirm, end, need, nodes, replay, say

COUNT, RATE, COPY, REPAIR = 450_000, 30_000, b"\1", b"\x0a"


def hash_of(head, orders):
    return blake3(head + blake3(orders).digest()).digest()


def attack():
    began, tag = time.time(), COPY if CONTROL else REPAIR
    for first in range(0, COUNT - 70, 70):
        groups = (pieces[at : at + 7] for at in range(first, first + 70, 7))
        send(*((5, 1, b"".join(tag + it for it in group)) for group in groups))
        time.sleep(max(0, began + first / RATE - time.time()))


venue()
need(number := confirm(6, b"the last true order"), "an order of node 6"), time.sleep(1)
tape = b"".join(Path(it).read_bytes() for it in glob.glob("data1/tape/*.tape"))
last = tape[tape.index(b"the last true order") - 142 :][:161]
key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path("6.key").read_text().split()[1]))
previous, instant, pieces = hash_of(last[:60], last[124:]), time.time_ns() - 3600 * 10**9, []
for at in range(number + 1, number + 1 + COUNT):
    head, orders = struct.pack("<HQ32sQHQ", 6, at, previous, at, 1, instant), struct.pack("<QQH", at, 0, 0)
    previous = hash_of(head, orders)
    batch = head + key.sign(blake3(b"case", key=previous).digest()) + orders
    pieces.append(struct.pack("<HQHB", 6, at + 1, len(batch), 0) + sized(batch))
own, *others = sorted(os.sched_getaffinity(0))
for n, node in nodes.items():
    for thread in os.listdir(f"/proc/{node.pid}/task"):
        os.sched_setaffinity(int(thread), [own] if n == 5 else others)
os.sched_setaffinity(0, others)
send((5, 1, COPY + pieces[-1])), time.sleep(1.5)
spent, began = thread_s(5, "evencast-core"), time.time()
meanwhile(attack)
say("node 1's orders:", summary(confirmations(1, COUNT / RATE)))
share = (thread_s(5, "evencast-core") - spent) / (time.time() - began)
say("nodes 5 and 1 have taken", [len(replay(n, 6)) for n in (5, 1)], "of the batches")
end(share > 1 / 3, f"node 5's core thread took {share:.0%} of a core")

#!/usr/bin/env python3
"""Bug 186.5: one member must not take over a third of an honest node's core thread.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names, and the
packages blake3 and cryptography.

The false member signs 450,000 batches of one order, dated an hour ago. It sends node 5 the last, so that it
is asked for the rest, and then gives those as repairs, 30,000 a second. Node 5 has one of this script's
cores to itself. CONTROL=1 sends the same batches as timed copies, which the limit of about 1,000 a second
stops.
"""

import os
import time

from false_batches import COPY, REPAIR, sign, take_over
from false_frames import confirmations, meanwhile, send, summary, thread_s, venue
from rig import CONTROL, end, nodes, replay, say

COUNT, RATE = 450_000, 30_000


def attack():
    began, tag = time.time(), COPY if CONTROL else REPAIR
    for first in range(0, COUNT - 70, 70):
        groups = (pieces[at : at + 7] for at in range(first, first + 70, 7))
        send(*((5, 1, b"".join(tag + it for it in group)) for group in groups))
        time.sleep(max(0, began + first / RATE - time.time()))


venue()
(key, place), instant, pieces = take_over(), time.time_ns() - 3600 * 10**9, []
for _ in range(COUNT):
    piece, place = sign(key, place, instant, count=1)
    pieces.append(piece)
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

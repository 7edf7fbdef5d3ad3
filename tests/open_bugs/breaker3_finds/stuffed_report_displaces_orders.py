#!/usr/bin/env python3
"""Bug 194.1: one member must not displace orders that a third of the clerks had on time.

Not in CI: it needs a second build, with member_finds/false-frames.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

Node 5's datagrams reach only clerks 1 and 2 of four. Node 3 keeps the tape busy. Around every second order
of node 5's, a member that is no clerk gives 80 batches a slot to clerk 1 alone, whose report the leader then
drops as an outlier. Around the others it gives them to both clerks, which shows what a busy machine displaces
by itself. CONTROL=1 always gives them to both. With OUTAGE=1 node 5 reaches everybody, but clerks 3 and 4
are cut off for 2 s at a time.
"""

import os
import threading
import time

from false_members import COPY, venue
from rig import CONTROL, Link, apart, block, confirm, ec, end, need, new_id, one_way, ready

OUTAGE = os.environ.get("OUTAGE") == "1"
COUNT = 40


def keep_busy():
    link = Link(3)
    while True:
        link.send(new_id(), b"other"), link.read(0.001), time.sleep(0.02)


(member,) = venue(1, hold_ms=170)
link, head = Link(5), member.head
threading.Thread(target=keep_busy, daemon=True).start()
OUTAGE or block(one_way([5], [3, 4]))
for turn in range(COUNT):
    if OUTAGE and turn % 4 == 0:
        block(), need(confirm(5, b"between", 30) and ready(1, 2, 3, 4, 5), "a recovery"), time.sleep(1)
        block(apart([1, 2, 5, 6], [3, 4]))
    began, sends = time.time() + 0.1, []
    for nth in range(64):
        frames, instant = b"", began + 0.12 + nth // 16 * 0.05
        for _ in range(5):
            piece, head = member.sign(head, count=1, instant_ns=int(instant * 1e9))
            frames += COPY + piece
        sends.append((instant, frames))
    time.sleep(max(0, began - time.time()))
    link.send(new_id(), b"honest %d" % (turn % 2))
    for instant, frames in sends:
        # If they came much earlier, the other clerks would have fetched them in time.
        time.sleep(max(0, instant - 0.045 - time.time()))
        member.send((1,) if turn % 2 and not CONTROL else (1, 2), frames)
    time.sleep(0.2)
time.sleep(1), block()
need(confirm(5, b"last", 30), "an order at the end")
accepted = sum(it[0] == "accepted" for it in link.drain())
need(accepted > COUNT * 3 // 4, "most orders")
lines = ec(
    "tape", "--api", "unix:5.sock", "--from", 0, "--prefix", "honest", "--count", accepted
).splitlines()
even, odd = (["late" in it for it in lines if it.endswith(parity)] for parity in "01")
end(
    sum(odd) > sum(even) + COUNT // 5,
    f"{sum(odd)} of {len(odd)} odd orders were displaced, and {sum(even)} of {len(even)} even ones",
)

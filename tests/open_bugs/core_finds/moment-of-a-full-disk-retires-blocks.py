#!/usr/bin/env python3
"""Bug 80.1: a disk that is full for a moment costs a node its old blocks, for good.

Node 4 has used half of the room that its tape is allowed. Another program fills its disk for at most 3 s.
CONTROL=1 leaves the disk alone.
"""

import time

from disks import fill, give_disk, segments, tape, trade
from rig import CONTROL, admit, confirm, ec, end, need, ready, start

everyone = range(1, 5)
ec("venue", "new", "case"), [admit(n, mib=16) for n in everyone], give_disk(4, 64)
start(*everyone), need(ready(*everyone, limit=60), "a cold start")
trade(4, 1800)
while not 200_000 < segments(4)[-1] < 400_000:
    trade(4, 60)
need(tape(4)["first"] == 0, "node 4 has the whole tape")
CONTROL or fill(4, 3)
need(confirm(4, limit=60), "node 4 goes on"), time.sleep(3)
own, peers = tape(4), tape(1)
end(own["first"] > 0, f"of {own['next']} blocks, node 4 lacks {own['first']} and node 1 {peers['first']}")

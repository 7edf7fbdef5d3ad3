#!/usr/bin/env python3
"""Bug 80.4: if a venue's only clerk fails to write one block, the tape stays stopped once there is room.

One member of four is down. Another program fills the clerk's disk until a block is refused, and frees it.
The tape has a disk of its own here, so that it meets the error before the clerk's file does.
With ALL=1 every member runs, and the stop lasts about 25 s. CONTROL=1 leaves the disk alone.
"""

import os
import time
from pathlib import Path

from disks import fill, give_disk, tape
from rig import CONTROL, confirm, ec, end, found, need, ready, start, stop


def has_failed():
    return "does not take its blocks" in Path("1.log").read_text()


found(4), ec("venue", "clerks", "n1"), os.mkdir("data1", 0o700), give_disk("1/tape", 8)
start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=60) and confirm(2), "a confirmed order")
os.environ.get("ALL") or stop(4)
CONTROL or fill("1/tape", 30, has_failed)
need(CONTROL or has_failed(), "a block that the disk refused")
began = time.time()
number = confirm(2, limit=45)
took = time.time() - began
end(took > 20, f"confirmed: {bool(number)}, {took:.1f} s later. The clerk says {tape(1)['clerk']}")

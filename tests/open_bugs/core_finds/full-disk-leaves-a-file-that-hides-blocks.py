#!/usr/bin/env python3
"""Bug 80.2: a full disk leaves an empty file in the tape, which hides sound blocks after the next start.

Another program fills the last node's disk for a moment. The venue trades on, the node is restarted, and a
reader asks it for the whole tape. NODES=1 makes a venue of one, where no peer gives the blocks back.
CONTROL=1 leaves the disk alone.
"""

import os
import subprocess
import time

from disks import fill, give_disk, segments, tape, trade
from rig import BINARY, CONTROL, admit, confirm, ec, end, need, ready, start, stop


def read():
    """The error of a reader of all the blocks that the node says it has."""
    held = tape(n)
    span = ["--from", str(held["first"]), "--to", str(held["next"] - 1)]
    command = [BINARY, "tape", "--api", f"unix:/run/w/{n}.sock", *span]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired:
        return "no end within 30 s"
    return done.stderr.strip() if done.returncode else None


n = int(os.environ.get("NODES", "4"))
everyone = range(1, n + 1)
ec("venue", "new", "case"), [admit(it, mib=16) for it in everyone], give_disk(n, 64)
start(*everyone), need(ready(*everyone, limit=60), "a cold start")
for _ in range(1 if CONTROL else 5):
    while not 200_000 < segments(n)[-1] < 400_000:
        trade(n, 70)
    CONTROL or fill(n, 3, lambda: 0 in segments(n))
    need(confirm(n, limit=60), "the node goes on")
    if 0 in segments(n):
        break
trade(n, 600), need(confirm(n), "a block in a new file")
need(read() is None, "the whole tape can be read before the restart")
stop(n), start(n), need(ready(n, limit=60), "the restart")
first = read()
first and time.sleep(5)
end(first, f"the files have {segments(n)} bytes. A reader got: {first}. A later one got: {read()}")

#!/usr/bin/env python3
"""Bug 94.2: disks that are nearly full for 17 s make every node delete the same recent, final blocks.

With CONTROL=1, the disks keep 16 MiB free, and not 1.
"""

import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import BINARY, CONTROL

NODES, ROOM_BYTES = (1, 2, 3), (16 if CONTROL else 1) << 20
rig.ec("venue", "new", "case")
for n in NODES:
    rig.admit(n, mib=16)
    rig.sh(f"mkdir data{n} && mount -t tmpfs -o size=64m none data{n}")


def leave_little_room():
    for n in NODES:
        # The node may take the room first.
        with open(f"data{n}/other", "ab") as file, suppress(OSError):
            size = os.fstat(file.fileno()).st_blocks * 512 + shutil.disk_usage(f"data{n}").free - ROOM_BYTES
            file.truncate(size), os.posix_fallocate(file.fileno(), 0, size)


def read_first(n):
    words = [BINARY, "tape", "--api", f"unix:{n}.sock", "--from", "0", "--count", "1"]
    return subprocess.run(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=20
    ).stdout


rig.start(*NODES)
rig.need(rig.ready(*NODES) and rig.confirm(1, b"the first order"), "a first order")
# All 660 orders take about two thirds of the 4 MiB that each tape may have.
rig.sh(f"seq -f %04000g 500 | {BINARY} publish --api unix:1.sock --rate 200 > /dev/null")
leave_little_room()
more = f"sleep 13; seq -f %04000g 160 | {BINARY} publish --api unix:1.sock --rate 40 > /dev/null"
trader = subprocess.Popen(more, shell=True)
while trader.poll() is None:
    leave_little_room(), time.sleep(0.1)
rig.sh("rm data?/other")
rig.need(rig.ready(*NODES) and rig.confirm(1), "an order once there is room")
is_kept = rig.until(lambda: any("the first order" in read_first(n) for n in NODES), 3)
rig.end(not is_kept, f"the three tapes answer {[read_first(n).strip() for n in NODES]}")

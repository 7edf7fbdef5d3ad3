#!/usr/bin/env python3
"""Bug 94.2: disks that are full for 15 s make every node delete the same final blocks, which are seconds old.

With CONTROL=1, the disks are full for 3 s.
Not in CI: it has not had its 20 runs.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import BINARY, CONTROL

NODES = (1, 2, 3)
rig.ec("venue", "new", "case")
for n in NODES:
    rig.admit(n, mib=16)
    rig.sh(f"mkdir data{n} && mount -t tmpfs -o size=64m none data{n}")


def read_first(n):
    words = [BINARY, "tape", "--api", f"unix:{n}.sock", "--from", "0", "--count", "1"]
    return subprocess.run(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=20
    ).stdout


rig.start(*NODES)
rig.need(rig.ready(*NODES) and rig.confirm(1, b"the first order"), "a first order")
# This is under a third of the 4 MiB that each tape may take.
rig.sh(f"seq -f %04000g 300 | {BINARY} publish --api unix:1.sock --rate 200 > /dev/null")
rig.sh("for n in 1 2 3; do cat /dev/zero > data$n/other 2> /dev/null; done; true")
time.sleep(3 if CONTROL else 15)
rig.sh("rm data?/other")
rig.need(rig.ready(*NODES) and rig.confirm(1), "an order once there is room")
is_kept = rig.until(lambda: any("the first order" in read_first(n) for n in NODES), 3)
rig.end(not is_kept, f"the three tapes answer {[read_first(n).strip() for n in NODES]}")

#!/usr/bin/env python3
"""Bug 94.4: after a full disk has failed one edit, a trial refuses every other.

With CONTROL=1, the disk has room for the first edit.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import BINARY, CONTROL, ec

rig.sh("mount -o remount,size=4m /run")
rig.found(3)
ec("venue", "found"), ec("venue", "reseed")
rig.sh("touch other" if CONTROL else "cat /dev/zero > other 2> /dev/null; true")
first = subprocess.run([BINARY, "venue", "reseed"], capture_output=True, text=True)
rig.need(CONTROL or "No space left" in first.stderr, "a full disk")
Path("other").unlink()
second = subprocess.run([BINARY, "venue", "reseed"], capture_output=True, text=True)
rig.end(second.returncode, second.stderr.strip() or "the next edit is made")

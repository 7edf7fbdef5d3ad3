#!/usr/bin/env python3
"""stalled.py path/to/evencast OUT/stall.tar NODE...: starts those nodes from the files that a stall left.

It exits with 1 unless the tape goes on within 20 s.
"""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CALLED_FROM, leave, need, say, start, status, until

members = [int(it) for it in sys.argv[3:]]
subprocess.run(["tar", "xf", Path(CALLED_FROM, sys.argv[2])], check=True)
[start(n) for n in members]
need(until(lambda: all("tape" in status(n) for n in members), 60), "a start")
last = max(status(n)["tape"]["next"] for n in members)
goes_on = until(lambda: all(status(n)["tape"]["next"] > last + 5 for n in members), 20)
[say(n, status(n)["tape"]) for n in members], leave(int(not goes_on))

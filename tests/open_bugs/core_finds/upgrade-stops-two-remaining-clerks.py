#!/usr/bin/env python3
"""Bug 84.2: upgrading one node stops a tape that two of four clerks keep while they await new clerks.

OLD is the path of release 0.4.0. CONTROL=1 restarts the node on that release.

Not in CI: it needs the earlier release.
"""

import os

import rig
from rig import CONTROL, admit, confirm, ec, end, found, kill, need, ready, start, stop

new, rig.BINARY = rig.BINARY, os.environ["OLD"]
found(4), start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(1), "a first order")
kill(3, 4), admit(5), admit(6), ec("venue", "clerks", 1, 2, 5, 6)
for n in (7, 8, 9, 10):
    admit(n), start(n)
ec("venue", "remove", "n3"), ec("venue", "remove", "n4")
need(ready(1, 2, 7, 8, 9) and confirm(1, limit=20), "two clerks confirm an order")
rig.BINARY = rig.BINARY if CONTROL else new
stop(1), start(1)
works = ready(1, limit=20) and confirm(2)
end(not works, f"an order was confirmed after the restart: {bool(works)}")

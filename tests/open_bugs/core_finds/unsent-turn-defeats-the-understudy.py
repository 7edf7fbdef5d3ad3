#!/usr/bin/env python3
"""Bug 99.2: a Python writer's lease lapses in a long call that follows a refused order, or a stale one.

There is no fault. The program submits more than the venue's rate, or with STALE=1 one stale order.
It then holds the interpreter's lock for 6 s. CONTROL=1 sleeps in place of that call.

Not in CI: it has not had its 20 runs.
"""

import ctypes
import os
import time
from pathlib import Path

import evencast
from rig import CONTROL, confirm, end, found, need, ready, start

found(4)
venue = Path("venue.toml")
venue.write_text(venue.read_text().replace("max_orders_per_s = 50000", "max_orders_per_s = 100"))
start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(1), "a first order")
writer = evencast.Writer("maker", "unix:/run/w/1.sock", lease_s=3)
writer.publish(b"first"), time.sleep(2)
if os.environ.get("STALE"):
    writer.submit(b"stale", timeout_s=0)
else:
    [writer.submit(b"quote") for _ in range(250)]
(ctypes.CDLL if CONTROL else ctypes.PyDLL)(None).sleep(6)
try:
    end(False, f"the writer's next order was confirmed as number {writer.publish(b'next')}")
except evencast.Fenced as error:
    end(True, error)

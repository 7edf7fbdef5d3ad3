#!/usr/bin/env python3
"""Bug 24.6: a `subscribe --cursor` that starts destroys orders which another is appending to the same file.

One command appends long orders. A second, whose node is down, is started again and again on that file, as by
a supervisor. The file must hold every order, whole. In the control the second has a file of its own.

Not in CI: its set-up has not had 20 runs.
"""

import shutil
import subprocess
import time
from pathlib import Path

import rig

ORDERS, TEXT = 8000, "x" * 4090
rig.venue(3, orders_per_s=20000)
with open("orders", "a") as out, open("other" if rig.CONTROL else "orders", "a") as other:
    first = rig.spawn("subscribe", "--api", rig.api(2), "--cursor", "a.json", "--count", ORDERS, stdout=out)
    rig.until(Path("a.json").exists, 10, "the command did not subscribe")
    Path("input").write_text(f"{TEXT}\n" * ORDERS)
    with open("input") as lines:
        rig.spawn("publish", "--api", rig.api(1), "--rate", 1500, stdin=lines, stdout=subprocess.DEVNULL)
    starts, stop_at = 0, time.time() + 30
    while first.poll() is None and time.time() < stop_at:
        shutil.copy("a.json", "b.json")
        words = ("subscribe", "--api", rig.api(9), "--cursor", "b.json")
        rig.spawn(*words, stdout=other, stderr=subprocess.DEVNULL).wait()
        starts += 1
rig.need(first.poll() == 0, "the first command did not get every order")
whole = sum(TEXT in it and len(it) < 4200 for it in Path("orders").read_text().splitlines())
rig.end(whole != ORDERS, f"after {starts} starts, the file lacks {ORDERS - whole} of {ORDERS} orders")

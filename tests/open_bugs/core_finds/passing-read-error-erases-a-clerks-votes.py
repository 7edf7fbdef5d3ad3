#!/usr/bin/env python3
"""Bug 80.6: a clerk that cannot read its file for a moment replaces it with an empty one.

Clerk 4 of four is down, and clerk 3 is restarted. Meanwhile clerk 1's disk gives only errors for about 8 s.
It loses no byte. CONTROL=1 leaves the disk alone.
"""

import time
from pathlib import Path

from disks import tape
from rig import CONTROL, confirm, end, found, need, ready, sh, start, stop, until

sh(f"cc -shared -fPIC -O1 {Path(__file__).with_name('failing.c')} -o failing.so -ldl")
found(4), start(1, LD_PRELOAD="/run/w/failing.so", DISK="data1"), start(2, 3, 4)
need(ready(1, 2, 3, 4, limit=60) and confirm(2), "a confirmed order")
stop(4), need(confirm(2, limit=30), "three clerks are enough"), stop(3), time.sleep(2)
if not CONTROL:
    Path("data1.fails").write_bytes(bytes(100))
    need(until(lambda: not tape(1)["clerk"]["voting"], 20), "clerk 1 meets the error")
    time.sleep(7), Path("data1.fails").unlink()
time.sleep(2), start(3)
number = confirm(2, limit=40)
end(not number, f"confirmed within 40 s: {bool(number)}. Clerk 1 says {tape(1)['clerk']}")

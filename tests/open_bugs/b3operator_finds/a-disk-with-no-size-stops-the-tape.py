#!/usr/bin/env python3
"""Bug 215.2: a file system that states no size must not stop the tape.

The nodes' data lie on a tmpfs with no limit, which states a size of 0. Each has a retention of 1 GiB, and a
trader sends 2.4 MB of orders in 12 s. With CONTROL=1 the file system states its size.

Not in CI: it has not had its 20 runs.
"""

import subprocess

from rig import BINARY, CONTROL, confirm, end, found, need, ready, sh, start

ORDERS = 600
found(2), sh("mkdir data1 data2")
[sh(f"mount -t tmpfs -o mode=700,size={'8g' if CONTROL else 0} none data{n}") for n in (1, 2)]
start(1, 2), need(ready(1, 2, limit=90) and confirm(1, limit=30), "a first order")
told = subprocess.run(
    ["timeout", "45", BINARY, "publish", "--api", "unix:1.sock", "--rate", "50", "--json"],
    input=f"{'x' * 4000}\n" * ORDERS,
    capture_output=True,
    text=True,
).stdout
sh("grep -h 'too small' 1.log || true")
end((count := told.count('"confirmed"')) < ORDERS, f"{count} of {ORDERS} orders are confirmed within 45 s")

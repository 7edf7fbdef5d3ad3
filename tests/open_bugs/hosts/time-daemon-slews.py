#!/usr/bin/env python3
"""Bug 5.8: while a time daemon slews the publisher's clock, near and far peers read apart.

A preloaded library imitates chrony's default limit of 83,333 ppm for 6 s. CONTROL=1 does not slew.
It needs cc.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import os
import statistics
import struct
import time

from rig import CONTROL, HERE, end, leads, publish, sh, start, venue, wait_for_orders, world


def slew(at_ns):
    figures = struct.pack(
        "4q", at_ns, 6 * 10**9, 0 if CONTROL else 83_333, time.time_ns() - time.monotonic_ns()
    )
    os.pwrite(os.open("slew", os.O_RDWR | os.O_CREAT), figures, 0)


sh(f"cc -O2 -shared -fPIC -o slew.so '{HERE}/slew.c' -ldl")
slew(1 << 62)
world(2, 5, 140)
venue("10.8.0.2:7400", "10.16.0.2:7400", "10.24.0.2:7400")
for n in (1, 2, 3):
    sh(f"$E venue vouch 10.{8 * n}.0.0/24 --last-link-us 0")
start(1, before="export LD_PRELOAD=/run/w/slew.so; ")
start(2)
start(3)
wait_for_orders((1, 2, 3))
slew(time.monotonic_ns() + 3 * 10**9)
publish(1, "order", 300)
ms = leads(2, 3, "order")
worst = max(abs(statistics.median(ms[at : at + 5])) for at in range(len(ms) - 4))
end(int(worst > 3), f"five orders in a row were read {worst:.1f} ms apart")

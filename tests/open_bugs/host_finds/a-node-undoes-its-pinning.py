#!/usr/bin/env python3
"""Bug 205.1: a running node that is pinned to the core of its seat must stay on that core.

The control pins it to another core.
Not in CI: it needs three cores, of which one is free enough for the core thread to hold on to it.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, confirm, end, found, need, nodes, ready, sh, start, until


def threads():
    tasks = Path(f"/proc/{nodes[1].pid}/task").iterdir()
    return [((it / "comm").read_text().strip(), os.sched_getaffinity(int(it.name))) for it in tasks]


def seat():
    cores = dict(threads())["evencast-core"]
    return cores if len(cores) == 1 else None


cores = os.sched_getaffinity(0)
need(len(cores) >= 3, "three cores")
found(2)
with open("1.toml", "a") as config:
    config.write("[sender]\nthreads = 3\n")
start(1, 2)
need(ready(1, 2) and confirm(1), "a start")
need(held := until(seat, 20), "a core thread that holds on to its core")
core = min(cores - held if CONTROL else held)
sh(f"taskset --all-tasks --pid --cpu-list {core} {nodes[1].pid} > /dev/null")
for _ in range(20):
    need(confirm(1), "an order")
    time.sleep(0.2)
strays = [it for it in threads() if it[1] != {core}]
end(strays, f"pinned to core {core}, {len(strays)} threads may run elsewhere: {strays[:3]}")

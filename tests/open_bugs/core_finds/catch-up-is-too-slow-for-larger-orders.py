#!/usr/bin/env python3
"""Bug 2.18: after 30 s away at 20,000 orders a second, a node takes over 10 s to catch up if they are large.

Of four nodes, node 1 publishes orders of 760 bytes, which the default rules allow. Node 4 is down for 30 s.
CONTROL=1 has orders of 100 bytes. It needs four quiet cores, and 4 GB for the logs.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import subprocess
import time

from rig import BINARY, CONTROL, Link, end, found, kill, need, ready, start, until


def head(n):
    try:
        return Link(n, "now").wait(lambda it: it[0] == "subscribed", 3)[1].get(1, 0)
    except (OSError, TypeError):
        return 0


found(4)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4), "a cold start")
orders = subprocess.Popen(["yes", "x" * (100 if CONTROL else 760)], stdout=subprocess.PIPE)
subprocess.Popen(
    [BINARY, "publish", "--api", "unix:1.sock", "--rate", "20000"],
    stdin=orders.stdout,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
time.sleep(3)
kill(4)
before = head(1)
time.sleep(30)
missed = head(1) - before
need(570_000 < missed < 630_000, f"600,000 orders in 30 s, and not {missed}")
start(4)
since = time.time()
until(lambda: head(1) - head(4) < 2000, 40)
took = time.time() - since
end(took > 10, f"node 4 took {took:.1f} s to catch up")

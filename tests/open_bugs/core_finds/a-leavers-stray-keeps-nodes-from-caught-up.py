#!/usr/bin/env python3
"""Bug 23.5: one unconfirmed order of a member that has left keeps other nodes from `caught_up` for good.

In a venue of five with no signers, node 1's first order reaches only node 2, and member 1 is removed. Nodes 3
and 4 then replace their disks, one at a time. CONTROL=1 lets the order reach all.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    apart,
    block,
    ec,
    end,
    found,
    is_ready,
    kill,
    need,
    publish,
    ready,
    shows,
    start,
    until,
    wipe,
)

REST = [2, 3, 4, 5]
found(5), start(1, *REST), need(ready(1, *REST), "the venue starts"), time.sleep(1)
CONTROL or block(apart([1, 2], [3, 4, 5]))
need(publish(1, b"stray", "accepted")[0] == "accepted", "node 1 accepts an order")
need(until(lambda: shows(2, b"stray"), 5), "node 2 has it"), time.sleep(0.3)
kill(1), ec("venue", "remove", "n1"), time.sleep(4), block()
need(ready(*REST), "the cut heals"), time.sleep(4)
for n in (3, 4):
    kill(n), wipe(n), start(n), need(ready(n), "a new disk is ready"), time.sleep(4)
time.sleep(4), ready(*REST, limit=float(os.environ.get("WAIT_S", 20)))
stuck = [n for n in REST if not is_ready(n)]
end(stuck, f"nodes that do not say caught_up: {stuck}")

#!/usr/bin/env python3
"""Bug 11.1: one member's leaving makes the witnesses stand by a stray, and an accepted order is withdrawn.

In a venue of seven, node 1's order reaches only nodes 2 and 3, which are then cut off. Node 1 starts on a new
disk, accepts an order, and is cut off as nodes 2 and 3 return. Node 7 leaves, and the cut heals.
CONTROL=1 keeps node 7.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    kill,
    need,
    publish,
    ready,
    replay,
    say,
    standing,
    start,
    status,
    stop,
    until,
    wipe,
)


def holds(n, order):
    return order in standing(replay(n, 1))


everyone, holders, rest = range(1, 8), [2, 3], [4, 5, 6, 7]
found(7)
start(*everyone)
need(ready(*everyone), "the venue starts")
block(apart([1, *holders], rest))
need(publish(1, b"stray", "accepted")[0] == "accepted", "the stray is accepted")
need(until(lambda: all(holds(n, b"stray") for n in holders), 5), "the stray reaches two witnesses")
time.sleep(0.5)
kill(1), wipe(1), block(apart(holders, everyone)), start(1)
need(ready(1), "node 1 starts on a new disk")
block(apart([1], everyone))
need(publish(1, b"accepted", "accepted")[0] == "accepted", "an order is accepted on the new disk")
need(until(lambda: all(holds(n, b"stray") for n in rest), 15), "the stray spreads")
if not CONTROL:
    ec("venue", "remove", "n7"), time.sleep(2), stop(7), rest.pop()
time.sleep(3)
block()
is_confirming = confirm(1, b"later", 20)
say("with every fault over, node 1", "confirms" if is_confirming else f"says {status(1)['health']}")
if not is_confirming:
    stop(1), start(1)
    need(ready(1) and confirm(1, b"restarted"), "node 1 confirms after a restart")
time.sleep(2)
lacking = [n for n in [1, *holders, *rest] if not holds(n, b"accepted")]
if lacking:
    end(True, f"nodes {lacking} lack an order that was accepted on a disk which never failed")
end(not is_confirming, "every node has the accepted order")

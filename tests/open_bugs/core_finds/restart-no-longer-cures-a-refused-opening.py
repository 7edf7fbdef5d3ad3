#!/usr/bin/env python3
"""Bug 16.3: a restart no longer cures a publisher whose opening is refused.

In a venue of seven, node 1's order reaches only nodes 5 and 6, which are then cut off. Node 1 starts on a new
disk, accepts an order, and is cut off as they return. Node 7 leaves, node 4 replaces its disk 5 s later, and
the cut heals. CONTROL=1 keeps node 7.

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


everyone, holders, rest = range(1, 8), [5, 6], [2, 3, 4, 7]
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
time.sleep(5)
kill(4), wipe(4), start(4)
need(ready(4), "node 4 catches up on a new disk")
time.sleep(3)
block()
if not confirm(1, b"later", 10):
    say("with every fault over, node 1 says", status(1)["health"])
    for _ in range(2):
        stop(1), start(1), time.sleep(6)
is_confirming = confirm(1, b"last", 10)
say("the accepted order is on", [n for n in [1, *holders, *rest] if holds(n, b"accepted")])
end(not is_confirming, "node 1 confirms" if is_confirming else "node 1 confirms nothing after two restarts")

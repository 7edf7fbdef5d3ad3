#!/usr/bin/env python3
"""Bug 16.1: one new witness stands by a publisher's first stray, which then confirms nothing more.

In a venue of seven, node 1's first order reaches only nodes 2 and 3. Node 1 starts on a new disk with the
promises of the other four, and accepts an order as it is cut off. The stray spreads, one member joins, and
the cut heals. With WIPE=1, node 7 replaces its disk instead. CONTROL=1 gives the stray to nodes 5 and 6.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    admit,
    apart,
    block,
    confirm,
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


def holds(order, some):
    return all(order in standing(replay(n, 1)) for n in some)


def accept(order):
    need((publish(1, order, "accepted") or [None])[0] == "accepted", f"node 1 accepts {order}")


everyone = range(1, 9)
found(7)
start(*range(1, 8))
need(ready(*range(1, 8)), "a cold start")
holders, others = ([5, 6], [2, 3, 4, 7]) if CONTROL else ([2, 3], [4, 5, 6, 7])
block(apart([1, *holders], others))
accept(b"stray")
need(until(lambda: holds(b"stray", holders), 5), "two nodes hold the stray")
time.sleep(1)
kill(1), wipe(1), block(apart(holders, everyone)), start(1)
need(ready(1), "node 1 starts on a new disk")
block(apart([1], everyone) + apart(holders, everyone))
accept(b"accepted")
block(apart([1], everyone))
need(until(lambda: holds(b"stray", others), 15), "the stray spreads")
if os.environ.get("WIPE"):
    kill(new := 7), wipe(new)
else:
    admit(new := 8)
start(new)
need(ready(new), "the new witness catches up")
time.sleep(3)
block()
is_stuck = not confirm(1, b"next", 20)
if is_stuck:
    say("node 1 confirms nothing, and refuses as", status(1)["health"]["refusal"])
    stop(1), start(1)
    say("after a restart it confirms:", bool(ready(1) and confirm(1, b"next", 10)), status(1)["health"])
is_kept = until(lambda: holds(b"accepted", range(1, new + 1)), 5)
views = {n: standing(replay(n, 1)) for n in range(1, new + 1)}
end(is_stuck or not is_kept, f"these orders stand: {views}")

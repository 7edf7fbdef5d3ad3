#!/usr/bin/env python3
"""Bug 7.25: once a member has left, a new disk stands by a stray, and its publisher never confirms again.

In a venue of four, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk,
and confirms an order with nodes 3 and 4. Node 4 leaves. Node 3 gets a new disk as node 2 returns, and reaches
node 2 before node 1. Node 1 keeps running. CONTROL=1 keeps node 4 in the venue.
"""

import time

from rig import (
    CONTROL,
    Link,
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
    wipe,
)

found(4)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1), "a confirmed order")
holder = Link(2, "now")
block(apart([1, 2], [3, 4]))
need(publish(1, b"stray", stage="accepted"), "an accepted order")
need(holder.wait(lambda it: it[0] == "order", 5), "node 2 has the stray")
time.sleep(0.3)
kill(1)
wipe(1)
block(apart([2], [1, 3, 4]))
start(1)
need(ready(1, 3, 4) and confirm(1, b"confirmed"), "an order is confirmed on the new disk")
time.sleep(3)
if not CONTROL:
    ec("venue", "remove", "n4")
    stop(4)
time.sleep(5)
stop(3)
wipe(3)
block(apart([1, 4], [2, 3]))
start(3)
time.sleep(2)
block()
time.sleep(5)
is_confirmed = confirm(1, b"later", limit=15)
lacking = [n for n in (1, 2, 3) if b"confirmed" not in standing(replay(n, 1))]
say("node 1:", status(1)["health"])
end(
    lacking or not is_confirmed,
    f"a new order is confirmed as {is_confirmed}; {lacking} lack the confirmed one",
)

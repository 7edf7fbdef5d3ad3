#!/usr/bin/env python3
"""Bug 7.21: after a long cut, witnesses with a gap keep a publisher from ever confirming again.

In a venue of four, node 1 is cut off just after its last orders have left, so their acknowledgements are
lost. The others' logs wrap, and two members join. The cut then heals. CONTROL=1 lets the acknowledgements
arrive first.

Not in CI: a log keeps its orders for 90 s.
"""

import time

from rig import (
    CONTROL,
    Link,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    need,
    new_id,
    one_way,
    publish,
    ready,
    replay,
    say,
    start,
    status,
    until,
)

ec("venue", "new", "case")
for n in (1, 2, 3, 4):
    admit(n, mib=1)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1), "a confirmed order")
subscriber = Link(2, "now")
if not CONTROL:
    block(one_way([2, 3, 4], [1]))
for data in (b"one", b"two", b"three"):
    need(publish(1, data, stage="accepted")[0] == "accepted", "an accepted order")
need(subscriber.wait(lambda it: it[0] == "order" and it[4] == b"three", 5), "node 2 has the orders")
time.sleep(0.3)
block(apart([1], [2, 3, 4, 5, 6]))
trader = Link(2)
for _ in range(3000):
    trader.send(new_id(), bytes(1000))
    trader.read(0.001)
need(until(lambda: time.sleep(2) or any(it[0] == "gap" for it in replay(2, 1)), 120), "the logs wrap")
time.sleep(5)
for n in (5, 6):
    admit(n, mib=1)
    time.sleep(3)
    start(n)
    need(ready(n), f"node {n} has joined")
    say(f"node {n} shows", [it[:5] for it in replay(n, 1)])
block()
need(ready(2, 3, 4, 5, 6), "every node is in touch")
time.sleep(3)
is_confirmed = confirm(1, b"later", limit=40)
say("node 1:", status(1)["health"])
end(
    not is_confirmed,
    "node 1 confirms orders" if is_confirmed else "node 1 confirms nothing, with no fault left",
)

#!/usr/bin/env python3
"""Bug 7.2: with a new key and a new disk, one witness's stray keeps a node from starting.

In a venue of five, node 1's last order reaches only node 2. Its host is then lost, so it gets a new key and
a new disk. Node 5 is down, and three of the four witnesses answer. CONTROL=1 keeps the key.
"""

import os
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
    say,
    start,
    status,
    wipe,
)

found(5)
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5) and confirm(1), "a confirmed order")
kill(5)
subscriber = Link(2, "now")
block(apart([1, 2], [3, 4]))
need(publish(1, b"stray", stage="accepted"), "an accepted order")
need(subscriber.wait(lambda it: it[0] == "order", 5), "node 2 has the stray")
kill(1)
wipe(1)
if not CONTROL:
    ec("venue", "revoke", "n1", ec("keygen", "new.key"))
    os.rename("new.key", "1.key")
time.sleep(3)
block()
need(ready(2, 3, 4), "the others are in touch")
start(1)
is_back = ready(1, limit=25) and confirm(1)
say("node 1:", status(1)["health"])
end(
    not is_back,
    "node 1 confirms orders"
    if is_back
    else "node 1 takes no order, though three of its four witnesses answer",
)

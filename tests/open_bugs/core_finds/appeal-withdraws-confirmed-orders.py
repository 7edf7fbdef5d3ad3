#!/usr/bin/env python3
"""Bug 7.20: once a member has left, one holder of a stray gets confirmed orders withdrawn everywhere.

In a venue of four, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk,
and confirms an order with nodes 3 and 4. Node 4 leaves. Node 1 is stopped while node 2 returns, and then
starts again.

Node 3's appeal races node 2's fetch. So that the appeal wins, node 2 is paused for a second as the cut
heals, unless RACE=1. CONTROL=1 keeps node 4 in the venue.
"""

import os
import time

from rig import (
    CONTROL,
    Link,
    about,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    kill,
    need,
    pause,
    publish,
    ready,
    replay,
    resume,
    say,
    standing,
    start,
    stop,
    wipe,
)

ORDER = b"confirmed"

found(4)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1), "a confirmed order")
holder, subscriber = Link(2, "now"), Link(3, "now")
block(apart([1, 2], [3, 4]))
need(publish(1, b"stray", stage="accepted"), "an accepted order")
need(holder.wait(lambda it: it[0] == "order", 5), "node 2 has the stray")
time.sleep(0.3)
kill(1)
wipe(1)
block(apart([2], [1, 3, 4]))
start(1)
need(ready(1, 3, 4) and (number := confirm(1, ORDER)), "an order is confirmed on the new disk")
time.sleep(3)
if not CONTROL:
    ec("venue", "remove", "n4")
    stop(4)
time.sleep(5)
stop(1)
if not os.environ.get("RACE"):
    pause(2)
block()
time.sleep(1)
resume(2)
time.sleep(3)
start(1)
need(ready(1, 2, 3) and confirm(1, b"later"), "node 1 confirms orders again")
time.sleep(2)
told = [it for it in about(subscriber.drain(), 1) if it[0] == "abandoned" and it[2] <= number < it[3]]
lacking = [n for n in (1, 2, 3) if ORDER not in standing(replay(n, 1))]
say(f"order {number} was confirmed, and node 3's subscriber was told", told)
end(told or lacking, f"the nodes that lack the confirmed order are {lacking}")

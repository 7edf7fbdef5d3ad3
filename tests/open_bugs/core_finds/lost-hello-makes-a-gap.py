#!/usr/bin/env python3
"""Bug 7.22: one lost hello gets a starting node a gap for orders that their running publisher holds.

In a venue of five, node 1 keeps 1 GiB and the others 1 MiB. Node 5 is stopped while their logs wrap. It then
starts, and its first hello to node 1 is lost. That is tried up to six times, from a copy of its disk.
CONTROL=1 loses nothing.

Not in CI: a log keeps its orders for 90 s.
"""

import shutil
import time

from rig import (
    CONTROL,
    Link,
    admit,
    block,
    confirm,
    ec,
    end,
    need,
    new_id,
    ready,
    replay,
    say,
    standing,
    start,
    stop,
    until,
    wipe,
)


def gaps(n):
    return [it for it in replay(n, 1) if it[0] == "gap"]


ec("venue", "new", "case")
for n in range(1, 6):
    admit(n, mib=1024 if n == 1 else 1)
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5) and confirm(1), "a confirmed order")
time.sleep(0.5)
stop(5)
shutil.copytree("data5", "saved")
trader = Link(1)
for _ in range(3000):
    trader.send(new_id(), bytes(1000))
    trader.read(0.001)
need(until(lambda: time.sleep(2) or all(map(gaps, (2, 3, 4))), 120), "the logs wrap")
time.sleep(6)
need(not gaps(1), "node 1 holds all its orders")
for _ in range(6):
    wipe(5)
    shutil.copytree("saved", "data5")
    # A hello fills a datagram, and the quota has room for one.
    one_hello = (
        "ip saddr 127.0.1.5 ip daddr 127.0.1.1 udp dport 7400 udp length > 1000 quota until 1600 bytes drop"
    )
    block(more="" if CONTROL else one_hello)
    start(5)
    need(ready(5), "node 5 starts")
    time.sleep(1)
    say(f"node 5 has {len(standing(replay(5, 1)))} of {len(standing(replay(1, 1)))} orders")
    if gaps(5):
        end(True, f"node 5 tells {gaps(5)}, though node 1 holds those orders")
    stop(5)
end(False, "node 5 always got every order")

#!/usr/bin/env python3
"""Bug 7.23: after a change of key, a late node is told of a gap for orders that a running witness holds.

In a venue of five, node 2 keeps 1 GiB and the others 1 MiB. Node 1 publishes, gets a new key and publishes
more, and the small logs wrap. Node 5 then starts on a new disk, with no fault. It depends on which peer is
asked first, so that is tried up to 40 times. CONTROL=1 keeps the key.

Not in CI: a log keeps its orders for 90 s.
"""

import os
import time

from rig import (
    CONTROL,
    Link,
    admit,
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

KEEPER = int(os.environ.get("KEEPER", "2"))


def gaps(n):
    return [it for it in replay(n, 1) if it[0] == "gap"]


def flood(count):
    trader = Link(1)
    for _ in range(count):
        trader.send(new_id(), bytes(1000))
        trader.read(0.001)
    need(confirm(1), "the orders are confirmed")


ec("venue", "new", "case")
for n in range(1, 6):
    admit(n, mib=1024 if n == KEEPER else 1)
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5), "the venue starts")
stop(5)
flood(1000)
if not CONTROL:
    stop(1)
    ec("venue", "revoke", "n1", ec("keygen", "new.key"))
    os.rename("new.key", "1.key")
    time.sleep(3)
    start(1)
    need(ready(1), "node 1 starts with its new key")
flood(3000)
need(until(lambda: time.sleep(2) or all(map(gaps, {1, 2, 3, 4} - {KEEPER})), 120), "the logs wrap")
time.sleep(14)
need(not gaps(KEEPER), f"node {KEEPER} holds every order")
for trial in range(1, 41):
    wipe(5)
    start(5)
    need(ready(5), "node 5 starts")
    time.sleep(0.5)
    if gaps(5):
        say(f"start {trial}: node 5 has {len(standing(replay(5, 1)))} of 4,002 orders")
        end(True, f"node 5 tells {gaps(5)}, though node {KEEPER} holds those orders")
    stop(5)
end(False, "node 5 was never told of a gap")

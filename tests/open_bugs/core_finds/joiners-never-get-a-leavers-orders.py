#!/usr/bin/env python3
"""Bug 7.3: members that are admitted together never get the confirmed orders of one that has left.

In a venue of four with no signers, node 1 confirms an order and leaves. Seven members then join at once.
Once they have caught up, the three founders replace their disks, one at a time.
CONTROL=1 admits the seven one at a time.
"""

import time

from rig import (
    CONTROL,
    about,
    admit,
    confirm,
    ec,
    end,
    found,
    need,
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

found(4)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1, b"confirmed"), "a confirmed order")
time.sleep(1)
stop(1)
ec("venue", "remove", "n1")
time.sleep(6)
joiners = range(5, 12)
for group in [[n] for n in joiners] if CONTROL else [joiners]:
    for n in group:
        admit(n)
    time.sleep(1.5)
    start(*group)
    need(ready(*group, limit=60), "the joiners start")


def lacking():
    return [n for n in range(2, 12) if b"confirmed" not in standing(replay(n, 1))]


until(lambda: not lacking(), 15)
say("node 5:", status(5)["health"], [it[0] for it in about(replay(5, 1))])
say("the order is missing at the nodes", lacking())
for n in (2, 3, 4):
    stop(n)
    wipe(n)
    start(n)
    need(ready(n, limit=60), f"node {n} catches up")
until(lambda: not lacking(), 5)
end(lacking(), f"after the new disks, the confirmed order is missing at the nodes {lacking()}")

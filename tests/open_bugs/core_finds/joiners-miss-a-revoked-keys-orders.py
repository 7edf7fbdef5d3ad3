#!/usr/bin/env python3
"""Bug 16.2: members that are admitted together never get the confirmed orders of a revoked key.

In a venue of four, node 1 confirms an order and stops, and its key is revoked. Seven members are admitted
at once and catch up. Node 1 is removed later, and the founders replace their disks in turn.
CONTROL=1 leaves the revocation out.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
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
    stop,
    until,
    wipe,
)


def holders():
    return [n for n in rest if b"order" in standing(replay(n, 1))]


def look(when):
    until(lambda: holders() == rest, 8)
    say(when, "the order is on", holders())


founders, joiners = [2, 3, 4], list(range(5, 12))
rest = founders + joiners
found(4)
start(1, *founders)
need(ready(1, *founders) and confirm(1), "a confirmed order")
time.sleep(1), stop(1)
if not CONTROL:
    ec("venue", "revoke", "n1", ec("keygen", "new.key"))
    time.sleep(3)
for n in joiners:
    admit(n)
start(*joiners)
need(ready(*rest), "the joiners catch up")
look("once the joiners have caught up,")
ec("venue", "remove", "n1")
time.sleep(5)
look("after the removal,")
for n in founders:
    stop(n), wipe(n), start(n)
    need(ready(n), f"node {n} catches up on a new disk")
    time.sleep(2)
look("after the new disks,")
end(holders() != rest, f"a replay at node 5 has {replay(5, 1)}")

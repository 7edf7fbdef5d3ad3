#!/usr/bin/env python3
"""Bug 113.1: a former member's last orders stay a `gap` after the peer that holds them has come back.

Node 5 is removed with an unconfirmed order while node 6 is away, and all logs but node 1's wrap. Node 6
returns while node 1 is down. Subscribers resume there once node 1 is back, and again after a restart.
CONTROL=1 leaves the unconfirmed order out.

Not in CI: it waits 90 s for the logs to wrap, and has not had its 20 runs.
"""

import time

import rig
from rig import CONTROL, apart, block, confirm, ec, end, need, ready, replay, start, stop

CLERKS = 1, 2, 3, 4


def shown(n, cursor):
    return [it[0] for it in replay(n, 5, {5: cursor})]


ec("venue", "new", "case"), [rig.admit(n, mib=1024 if n in (1, 6) else 1) for n in range(1, 7)]
ec("venue", "clerks", *[f"n{n}" for n in CLERKS]), ec("venue", "found")
start(*CLERKS, 5, 6)
need(ready(*CLERKS, 5, 6, limit=90) and (first := confirm(5)) and confirm(5), "the first orders")
time.sleep(1), stop(6), need(all(confirm(5) for _ in range(5)), "five more"), time.sleep(1)
block(apart(CLERKS, CLERKS))
need(CONTROL or rig.publish(5, b"last", "accepted")[0] == "accepted", "a last order")
time.sleep(1), stop(*CLERKS, 5), ec("venue", "remove", "n5"), block(), start(*CLERKS)
need(ready(*CLERKS), "the venue without node 5")
for wait in (92, 3):
    link = rig.Link(2)
    for _ in range(600):
        link.send(rig.new_id(), bytes(4000)), link.read(0.005), time.sleep(0.002)
    time.sleep(wait)
stop(1), start(6), need(ready(6, limit=60), "node 6 in touch"), time.sleep(2)
need("gap" in shown(6, first), "a gap while node 1 is down")
start(1), need(ready(1) and "gap" not in shown(1, first), "every order at node 1"), time.sleep(10)
back = shown(6, first)
stop(6), start(6), need(ready(6, limit=60), "a restart"), time.sleep(5)
restarted, later = shown(6, first), shown(6, first + 3)
end("gap" in back + restarted, f"node 6 shows {back}, then {restarted}, and from the fourth order {later}")

#!/usr/bin/env python3
"""Bug 100.2: a node with a new disk never catches up, if a member has left with an unconfirmed order.

Node 5 is removed while its last order has reached every peer, and is in no block. The logs then wrap, and
node 4 gets an empty disk. CONTROL=1 leaves that last order out.

Not in CI: it waits 90 s for the logs to wrap, and has not had its 20 runs.
"""

import time

import rig
from rig import CONTROL, apart, block, confirm, ec, end, need, ready, replay, start, status, stop, until

CLERKS = 1, 2, 3, 4


def is_told(n, kind):
    return any(it[0] == kind for it in replay(n, 5))


ec("venue", "new", "case"), [rig.admit(n, mib=1) for n in (*CLERKS, 5)]
ec("venue", "clerks", *[f"n{n}" for n in CLERKS]), ec("venue", "found")
start(*CLERKS, 5), need(ready(*CLERKS, 5, limit=90) and confirm(5) and confirm(5), "the first orders")
block(apart(CLERKS, CLERKS))
need(CONTROL or rig.publish(5, b"last", "accepted")[0] == "accepted", "a last order")
time.sleep(1), stop(*CLERKS, 5), ec("venue", "remove", "n5"), block(), start(*CLERKS)
need(ready(*CLERKS), "the venue without node 5")
need(CONTROL or until(lambda: all(is_told(n, "abandoned") for n in CLERKS), 5), "an abandoned order")
for wait in (92, 3):
    link = rig.Link(1)
    for _ in range(600):
        link.send(rig.new_id(), bytes(4000)), link.read(0.005), time.sleep(0.002)
    time.sleep(wait)
need(all(is_told(n, "gap") for n in CLERKS), "wrapped logs")
stop(4), rig.wipe(4), start(4)
has_caught_up = ready(4, limit=60)
end(not has_caught_up, f"node 4 has the health {status(4)['health']}, and shows {replay(4, 5)} of node 5")

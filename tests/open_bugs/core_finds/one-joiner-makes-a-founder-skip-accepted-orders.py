#!/usr/bin/env python3
"""Bug 36.1: one joiner or new disk makes a founder take a gap for accepted orders that their publisher holds.

Nodes 1, 3 and 4 are cut off from node 2, and member 5 joins on node 2's side. Node 1 accepts orders until the
logs of 3 and 4 wrap. It stops for 12 s as the cut heals, and returns on its own disk. CONTROL=1 makes node 5
a founder. So does DISK=1, which also gives it a new disk as the cut heals.

Not in CI: it takes over two minutes, and its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    Link,
    about,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    kill,
    need,
    new_id,
    ready,
    replay,
    standing,
    start,
    stop,
    until,
    wipe,
)

DISK = os.environ.get("DISK") == "1"
founders = range(1, 6 if CONTROL or DISK else 5)
ec("venue", "new", "case"), [admit(n, mib=1) for n in founders]
start(*founders), need(ready(*founders) and confirm(1, b"first"), "a confirmed order"), time.sleep(1)
subscriber, trader = Link(2, {}), Link(1)
block(apart([1, 3, 4], [2, 5]))
if 5 not in founders:
    admit(5, mib=1), start(5), time.sleep(4)
for _ in range(3000):
    trader.send(new_id(), bytes(1000)), trader.seen.extend(trader.read(0.001))
accepted = sum(it[0] == "accepted" for it in trader.drain(1))
subscriber.drain(90), need(until(lambda: all(replay(n, 1)[0][0] == "gap" for n in (3, 4)), 60), "logs wrap")
subscriber.drain(3), stop(1)
if DISK:
    kill(5), wipe(5), start(5)
block(), subscriber.drain(12), start(1), subscriber.drain(10)
need(ready(1, 2, 3, 4, 5) and confirm(1, b"last"), "node 1 confirms again")
seen = about(subscriber.drain(2), 1)
shown = standing(seen).count(bytes(1000))
end(shown < accepted, f"shown {shown} of {accepted}, with the gaps {[it for it in seen if it[0] == 'gap']}")

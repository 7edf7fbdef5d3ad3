#!/usr/bin/env python3
"""Bug 26.4: a new disk is ready with none of a chain, if one peer keeps a piece of it under an ended key.

In a venue of five, node 2 has a longer retention, and is cut off. Node 1's key is revoked, and it trades on
under the next until the other logs wrap. The cut heals, and node 3 starts on a new disk, twice.
CONTROL=1 leaves the cut out, and SAME_KEY=1 the revocation.

Not in CI: its set-up has not had 20 runs, and it takes two minutes.
"""

import os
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
    kill,
    need,
    new_id,
    ready,
    replay,
    say,
    shows,
    start,
    status,
    until,
    wipe,
)

everyone = range(1, 6)
ec("venue", "new", "case"), [admit(n, mib=1024 if n == 2 else 1) for n in everyone]
start(*everyone), need(ready(*everyone) and confirm(1), "a confirmed order"), time.sleep(1), kill(1)
CONTROL or block(apart([2], everyone))
if not os.environ.get("SAME_KEY"):
    ec("venue", "revoke", "n1", ec("keygen", "new.key")), os.rename("new.key", "1.key"), time.sleep(2)
start(1), need(ready(1), "node 1 starts again")
trader = Link(1)
for _ in range(3000):
    trader.send(new_id(), bytes(1000)), trader.read(0.001)
need(confirm(1), "the orders are confirmed"), time.sleep(90)
need(until(lambda: all(replay(n, 1)[0][0] == "gap" for n in (1, 3, 4, 5)), 60), "the logs wrap")
time.sleep(5), need(confirm(1, b"confirmed"), "a last order"), block(), time.sleep(5)
need(ready(*everyone) and all(shows(n, b"confirmed") for n in everyone), "all have it")

early = []
for _ in range(2):
    kill(3), wipe(3), start(3), need(ready(3, limit=60), "node 3 starts")
    since, signs = time.time(), set()
    if not shows(3, b"confirmed"):
        until(lambda signs=signs: signs.add(status(3)["health"]["caught_up"]) or shows(3, b"confirmed"), 20)
        (
            early.append(round(time.time() - since, 1)),
            say(f"it lacked the order for {early[-1]} s; caught_up: {signs}"),
        )
    time.sleep(2)
end(early, f"node 3 was ready without the confirmed order, for these seconds (20 at most): {early}")

#!/usr/bin/env python3
"""Bug 32.2: while one peer is down, damage just before a gap that retention made stalls a replay for 90 s.

In a venue of five, node 5 is away while its peers' logs wrap, so it takes a gap. Node 2 stops, and node 5
restarts after a bit has flipped in its last order before the gap. CONTROL=1 leaves node 2 running.
"""

import time
from pathlib import Path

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
    shows,
    start,
    status,
    stop,
    until,
)

everyone = range(1, 6)
ec("venue", "new", "case"), [admit(n, mib=1024 if n == 5 else 1) for n in everyone]
start(*everyone), need(ready(*everyone) and confirm(1, b"first"), "a confirmed order")
need(confirm(1, b"before-the-gap") and until(lambda: shows(5, b"before-the-gap"), 5), "node 5 has an order")
stop(5)
trader = Link(1)
for _ in range(2000):
    trader.send(new_id(), bytes(1000)), trader.read(0.001), time.sleep(0.001)
need(confirm(1, b"last"), "the orders are confirmed"), time.sleep(97), start(5)
need(until(lambda: ready(5) and shows(5, b"last"), 30), "node 5 catches up")
need(any(it[0] == "gap" for it in replay(5, 1)), "it has taken a gap")
time.sleep(3), stop(5), CONTROL or stop(2)
(segment,) = Path("data5/log").glob("*.log")
segment.write_bytes(segment.read_bytes().replace(b"before-the-gap", b"cefore-the-gap"))
start(5), need(until(lambda: status(5)["health"]["refusal"] != "no answer", 20), "node 5 answers")
began = time.time()
is_done = Link(5, {}).wait(lambda it: it[0] == "live", 120)
took = time.time() - began
end(took > 30, f"the replay at node 5 ended: {bool(is_done)}, after {took:.1f} s")

#!/usr/bin/env python3
"""Bug 19.6: a publisher whose chain has a gap refuses orders for 90 s at a restart, while one peer is down.

In a venue of five, node 1 loses both copies of an unconfirmed batch. It gives that up, and trades again.
Later it restarts while node 2 is down. CONTROL=1 leaves node 2 running. With OTHER=1 it is node 5 that
restarts, after a bit has flipped in its copy of the order that follows the gap, and a replay there is timed.

Not in CI: its set-up has not had 20 runs.
"""

import os
import struct
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    confirm,
    end,
    found,
    kill,
    need,
    publish,
    ready,
    shows,
    start,
    status,
    stop,
    until,
)


def flip_bit_in(n, order):
    """In each frame that holds it. See docs/log-format.md."""
    for segment in Path(f"data{n}/log").glob("*.log"):
        log, at = bytearray(segment.read_bytes()), 0
        while at < len(log) and (length := struct.unpack_from("<I", log, at + 4)[0]):
            if (place := log.find(order, at, at + length)) >= 0:
                log[place] ^= 1
            at += length
        segment.write_bytes(log)


everyone = range(1, 6)
found(5)
start(*everyone)
need(ready(*everyone) and confirm(1, b"early"), "a confirmed order")
time.sleep(2.5), kill(2, 3, 4, 5)
for order in (b"lost-order", b"kept-order", b"last-order"):
    need(publish(1, order, "accepted")[0] == "accepted", "an order is accepted"), time.sleep(0.1)
time.sleep(2.5), stop(1), flip_bit_in(1, b"lost-order"), start(*everyone)
need(ready(*everyone, limit=60) and confirm(1, b"later"), "node 1 trades again")
need(until(lambda: all(shows(n, b"later") for n in everyone), 20), "all have taken the gap")
n, limit = 5 if os.environ.get("OTHER") else 1, int(os.environ.get("WAIT", 30))
stop(n), CONTROL or stop(2), n == 5 and flip_bit_in(5, b"kept-order"), start(n)
need(until(lambda: status(n)["health"]["refusal"] != "no answer", 20), "the node starts")
began = time.time()
is_done = Link(5, {}).wait(lambda it: it[0] == "live", limit) if n == 5 else ready(1, limit=limit)
took = time.time() - began
end(took > 25, f"after {took:.0f} s node {n} is done: {bool(is_done)}; it says {status(n)['health']}")

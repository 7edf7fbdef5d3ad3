#!/usr/bin/env python3
"""Bug 205.2: an order's `arrived_ns` must not lie before its copy left, on one host with one clock.

A fifth of the datagrams are lost, and the reader's node is paused now and then. The control loses none.
Not in CI: it has not had its 20 runs.
"""

import threading
import time

from rig import CONTROL, Link, block, end, found, need, new_id, pause, ready, resume, start

members = range(1, 7)
found(6), start(*members)
need(ready(*members), "a start")
reader, traders = Link(2, "now"), [Link(1), Link(4)]
reader.drain()
reading = threading.Thread(target=reader.drain, args=(18,))
reading.start()
block(loss=0 if CONTROL else 20)
for _ in range(150):
    for act, steps in ((pause, 20), (resume, 2), (pause, 10), (resume, 4)):
        act(2)
        for _ in range(steps):
            [trader.send(new_id(), bytes(100)) for trader in traders]
            time.sleep(0.002)
    [trader.read(0.001) for trader in traders]
block(), reading.join()
orders = [it for it in reader.seen if it[0] == "order"]
need(len(orders) > 1000, "orders")
early = [ms for it in orders if (ms := (it[5] - it[6]) / 1e6) > 3]
end(early, f"{len(early)} of {len(orders)} orders arrived early, by up to {max(early, default=0):.0f} ms")

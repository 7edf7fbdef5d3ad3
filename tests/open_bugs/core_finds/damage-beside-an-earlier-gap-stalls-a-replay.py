#!/usr/bin/env python3
"""Bug 26.3: while one peer is down, damage beside any gap but a chain's last stalls a replay.

In a venue of five, node 1 twice loses both copies of an unconfirmed batch, so its chain has two gaps. Node 2
stops, and node 5 restarts after a bit has flipped in its copy of the order that follows the first gap.
CONTROL=1 leaves node 2 running.

Not in CI: its set-up has not had 20 runs.
"""

import struct
import time
from pathlib import Path

from rig import CONTROL, Link, confirm, end, found, kill, need, publish, ready, shows, start, stop, until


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
found(5), start(*everyone), need(ready(*everyone) and confirm(1, b"early"), "a confirmed order")
for turn in (1, 2):
    time.sleep(2.5), kill(2, 3, 4, 5)
    for order in (b"lost-order-%d" % turn, b"kept-order-%d" % turn, b"last-order"):
        need(publish(1, order, "accepted")[0] == "accepted", "an order is accepted"), time.sleep(0.1)
    time.sleep(2.5), stop(1), flip_bit_in(1, b"lost-order-%d" % turn), start(*everyone)
    need(ready(*everyone, limit=60) and confirm(1, b"later-%d" % turn), "node 1 trades again")
need(until(lambda: all(shows(n, b"later-2") for n in everyone), 20), "all have taken the gaps")
stop(5), CONTROL or stop(2), flip_bit_in(5, b"kept-order-1"), start(5), need(ready(5), "node 5 starts")
is_done = Link(5, {}).wait(lambda it: it[0] == "live", 30)
end(not is_done, f"the replay at node 5 ends within 30 s: {bool(is_done)}")

#!/usr/bin/env python3
"""Bug 49.6: a venue of four with one clerk loses a final order with that one disk.

The clerk is cut off as it takes an order, shows the order's block, and returns on a new disk.
CONTROL=1 lets it keep its disk.

Not in CI: its order must come before the node notices the cut.
"""

from rig import CONTROL, apart, block, ec, end, found, kill, need, publish, ready, start, status, until, wipe

# isort: split
import evencast


def blocks():
    return status(1).get("tape", {}).get("next", 0)


def is_taped():
    with evencast.Tape("unix:1.sock", start=0, silence_limit_s=60) as tape:
        return any(it.orders for _, it in zip(range(blocks()), tape, strict=False))


found(4), ec("venue", "clerks", "n1"), start(1, 2, 3, 4)
need(ready(1, 2, 3, 4, limit=60) and until(lambda: blocks() > 3, 60), "blocks")
block(apart([1], [2, 3, 4])), publish(1, stage="accepted"), need(until(is_taped, 20), "the order's block")
last = blocks()
(
    kill(1),
    CONTROL or wipe(1),
    block(),
    start(1),
    need(until(lambda: blocks() > last + 5, 60), "the tape goes on"),
)
end(not is_taped(), f"the order is on the tape: {is_taped()}")

#!/usr/bin/env python3
"""Bug 81.1: a writer's lost order has its id on the tape, with no `void` and no bytes.

The manual says of a writer: "If an order ends as unknown, look for its id on the tape." The trader's link
fails for longer than an order's timeout, so no node ever gets the order. The writer then fills that turn with
an empty order under the same id. So the trader finds the id, and takes the order for one that counts.
CONTROL=1 lets the order through before the link fails, so that the same look gives the right answer.
"""

import time

import evencast
from traders import Link, outcome, rig, taped, venue

venue()
link = Link(1, round_trip_s=0.6)
writer = evencast.Writer("maker", link.address, lease_s=30)
if not rig.CONTROL:
    link.flowing.clear()
order = writer.submit(b"cancel all", timeout_s=1)
time.sleep(0.5)
link.flowing.clear()
rig.need(outcome(order) == "OutcomeUnknown", "the order ends as unknown")
link.cut()
link.round_trip_s = 0
link.flowing.set()
writer.publish(b"a later order")

orders = [it for it in taped(2) if not it.void]
found = [it.data for it in orders if it.id == order.id]
counts = any(it.data == b"cancel all" for it in orders)
rig.end(bool(found) != counts, f"under the id, and not void: {found}; `cancel all` counts: {counts}")

#!/usr/bin/env python3
"""Bug 20.2: just after its node's clock is set forward, a busy trader is told `on_time` for a stale order.

The node's own order comes before its next heartbeat, and waits a second for the trader. It must be `late`.
The control leaves the clock alone.

Not in CI: the order must beat a heartbeat, and be on time at its node.
"""

import time

import evencast
import rig

clock = rig.Clock()
rig.venue(3)
rig.stop(1)
rig.start(1, clock.env)
rig.ready(1)
with evencast.Subscriber(rig.api(1)) as subscriber:
    rig.publish(1, "opening")
    next(subscriber.orders())
    next(it for it in subscriber if isinstance(it, evencast.Heartbeat))
    clock.set(0 if rig.CONTROL else 2)
    rig.publish(1, "quote")
    time.sleep(1)
    arrival = next(subscriber.orders()).arrival
rig.end(arrival == "on_time", f"an order that waited for a second is {arrival}")

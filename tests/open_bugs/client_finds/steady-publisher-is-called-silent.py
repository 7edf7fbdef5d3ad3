#!/usr/bin/env python3
"""Bug 20.10: a node that has just caught up calls a steady publisher `silent`.

Node 1 publishes every 2 s, and node 2 is down for twelve of those orders. Its subscriber must not be told
`silent`. In the control node 2 is down for one of them.

Not in CI: its set-up has not had 20 runs.
"""

import time

import evencast
import rig

rig.venue(4)
publisher, subscriber, events = evencast.Publisher(rig.api(1)), evencast.Subscriber(rig.api(2)), []
rig.thread(lambda: [events.append(it) for it in subscriber])
for n in range(17):
    if n == (14 if rig.CONTROL else 3):
        rig.stop(2)
    publisher.publish(b"quote")
    if n == 14:
        rig.start(2)
    time.sleep(2)
rig.need(sum(isinstance(it, evencast.Order) for it in events) == 17, "the orders did not come")
told = [it for it in events if isinstance(it, evencast.Silent)]
rig.end(told, f"of a publisher that pauses for 2 s after every order, the subscriber was told {told}")

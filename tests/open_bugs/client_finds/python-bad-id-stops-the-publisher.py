#!/usr/bin/env python3
"""Bug 8.6: one id that is no `int` makes a Python publisher hang for good at its next reconnection.

`submit` raises for such an id, and the program carries on. Its node then restarts. The next order must be
confirmed, or at least end by its timeout. The control leaves the bad id out.
"""

import contextlib
import time

import evencast
import rig

rig.venue(3)
publisher = evencast.Publisher(rig.api(1))
if not rig.CONTROL:
    with contextlib.suppress(AttributeError, TypeError, ValueError):
        publisher.submit(b"quote", id=time.time() * 1e9)
publisher.publish(b"before")
rig.stop(1)
rig.start(1)
rig.ready(1)
time.sleep(0.5)
order = publisher.submit(b"after", timeout_s=2)
time.sleep(5)
rig.end(not order.done(), f"3 s past its timeout, the order has {'an' if order.done() else 'no'} outcome")

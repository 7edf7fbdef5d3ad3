#!/usr/bin/env python3
"""Bug 20.3: after a node's clock is set back by under half a second, it takes orders after their timeouts.

The clock goes back by 0.4 s. Seconds later, the node is paused while an order with a timeout of 0.1 s is
sent, and resumes 0.2 s after that timeout. The order must not be published. In the control the clock goes
back by 2 s.

Not in CI: its set-up has not had 20 runs.
"""

import time

import evencast
import rig

rig.venue(3)
clock = rig.Clock()
rig.stop(1)
rig.start(1, clock.env)
rig.ready(1)
publisher = evencast.Publisher(rig.api(1))
publisher.publish(b"first")
time.sleep(1)
clock.set(-2 if rig.CONTROL else -0.4)
time.sleep(3)
for n in range(5):
    rig.ready(1)
    rig.pause(1)
    time.sleep(0.05)
    publisher.submit(b"stale-%d" % n, timeout_s=0.1)
    time.sleep(0.3)
    rig.resume(1)
    time.sleep(1)
rig.ready(1)
publisher.publish(b"last")
stale = sum(it["text"].startswith("stale") for it in rig.orders(2))
rig.end(stale, f"of 5 orders that the node read 0.2 s after their timeouts, {stale} were published")

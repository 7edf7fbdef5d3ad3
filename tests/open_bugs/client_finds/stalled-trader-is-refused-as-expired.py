#!/usr/bin/env python3
"""Bug 24.3: after a trader has stalled for a second, its fresh orders are refused as `expired`.

A call that holds Python's lock, as a collection or a large `json.loads` does, ends 0.25 s after a heartbeat.
The next order has a timeout of 0.15 s and a healthy node, so it must be published. In the control the call
lets the library's thread run.

Not in CI: its set-up has not had 20 runs.
"""

import ctypes
import time

import evencast
import rig

ROUNDS = 4
rig.venue(3)
publisher, refusals = evencast.Publisher(rig.api(1)), []
libc = (ctypes.CDLL if rig.CONTROL else ctypes.PyDLL)(None)
for _ in range(ROUNDS):
    with evencast.Subscriber(rig.api(1)) as subscriber:
        for _ in range(3):
            while not isinstance(subscriber.receive(), evencast.Heartbeat):
                pass
    libc.usleep(1_250_000)
    time.sleep(0.01)
    try:
        publisher.publish(b"cancel", timeout_s=0.15)
    except evencast.Refused as refusal:
        refusals.append(str(refusal))
rig.end(refusals, f"of {ROUNDS} fresh orders, {len(refusals)} were refused: {refusals}")

#!/usr/bin/env python3
"""Bug 8.23: a subscriber that polls on a timer is told `on_time` for stale orders after two minutes.

Four Python subscribers each take all that has come, twice a second. No order that is over 50 ms old may be
`on_time`. In the control they wait in `receive` instead.

Not in CI: it takes over two minutes.
"""

import time

import evencast
import rig

PERIOD_S = 0.5
rig.venue(3)
stale = []


def poll(phase_s):
    subscriber = evencast.Subscriber(rig.api(2))
    while True:
        if not rig.CONTROL:
            time.sleep(PERIOD_S - (time.monotonic() - phase_s) % PERIOD_S)
        while event := subscriber.receive(None if rig.CONTROL else 0):
            if isinstance(event, evencast.Order) and event.arrival == "on_time":
                age_ms = (time.time_ns() - event.instant_ns) / 1e6
                if age_ms > 50:
                    stale.append((time.time() - began, age_ms))


began = time.time()
for n in range(4):
    rig.thread(poll, n * PERIOD_S / 4)
with evencast.Publisher(rig.api(1)) as publisher:
    while time.time() - began < 140:
        publisher.publish(b"quote")
        time.sleep(0.05)
first_s, oldest_ms = min(stale, default=(0,))[0], max((it[1] for it in stale), default=0)
rig.end(
    stale, f"{len(stale)} stale orders are on_time, from {first_s:.0f} s on, up to {oldest_ms:.0f} ms old"
)

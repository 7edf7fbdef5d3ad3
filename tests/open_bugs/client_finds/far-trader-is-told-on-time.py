#!/usr/bin/env python3
"""Bug 8.5: a trader whose link to its node takes 100 ms is told that every order is `on_time`.

All hosts have the same clock. No order that the trader has over 50 ms after its instant may be `on_time`.
In the control the link turns slow only after the subscriber has connected.
"""

import time

import evencast
import rig

rig.venue(3)
link = rig.Link(2)
link.delay_s = 0 if rig.CONTROL else 0.1
subscriber, publisher = evencast.Subscriber(link.address), evencast.Publisher(rig.api(1))
link.delay_s = 0.1
orders, ages = subscriber.orders(), []
for _ in range(20):
    publisher.submit(b"quote")
    order = next(orders)
    age_ms = (time.time_ns() - order.instant_ns) / 1e6
    if order.arrival == "on_time" and age_ms > 50:
        ages.append(age_ms)
rig.end(ages, f"{len(ages)} of 20 orders are on_time, though {min(ages, default=0):.0f} ms old or more")

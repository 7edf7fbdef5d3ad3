#!/usr/bin/env python3
"""Bug 8.4: `evencast subscribe` calls orders `on_time` that waited in the pipe for a busy program.

The program that reads the command's output is busy for 3 s, while 20 orders land. Each must be `late`. All
but the first now are. In the control the program reads through the Python library instead.
"""

import json
import subprocess
import time

import evencast
import rig

rig.venue(3)
if rig.CONTROL:
    orders = ((it.arrival, it.instant_ns) for it in evencast.Subscriber(rig.api(2)).orders())
else:
    command = rig.spawn("subscribe", "--api", rig.api(2), "--json", stdout=subprocess.PIPE)
    rig.until(lambda: b'"live"' in command.stdout.readline(), 10, "the command did not subscribe")
    events = map(json.loads, command.stdout)
    orders = ((it["arrival"], it["instant_ns"]) for it in events if it["type"] == "order")
with evencast.Publisher(rig.api(1)) as publisher:
    for _ in range(20):
        publisher.publish(b"quote")
        time.sleep(0.05)
time.sleep(2)
got = [next(orders) for _ in range(20)]
ages = [(time.time_ns() - instant_ns) / 1e9 for arrival, instant_ns in got if arrival == "on_time"]
rig.end(ages, f"{len(ages)} of 20 orders are on_time, the oldest by {max(ages, default=0):.1f} s")

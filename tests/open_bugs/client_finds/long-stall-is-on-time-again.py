#!/usr/bin/env python3
"""Bug 8.1: after a long stall, the libraries call orders `on_time` that are many seconds old.

A Python subscriber is busy for 130 s, and so is the reader of `evencast subscribe --json`. The venue is
quiet enough for their connections to hold what they have not read. Each order that they get afterwards must
be `late`. The control stalls for 20 s.
"""

import json
import subprocess
import time

import evencast
import rig

STALL_S = 20 if rig.CONTROL else 130

rig.venue(3)
publisher, subscriber = evencast.Publisher(rig.api(1)), evencast.Subscriber(rig.api(2))
command = rig.spawn("subscribe", "--api", rig.api(2), "--json", stdout=subprocess.PIPE)
rig.until(lambda: b'"live"' in command.stdout.readline(), 10, "the command did not subscribe")
# These fill the pipe, so the command has yet to read, let alone write, any of the quotes.
for _ in range(50):
    publisher.publish(b"x" * 4000)
stalled_at, count = time.monotonic(), 0
while time.monotonic() - stalled_at < STALL_S - 3:
    publisher.publish(b"quote")
    count += 1
    time.sleep(0.2)
time.sleep(3)

quotes = (it for it in subscriber.orders() if it.data == b"quote")
got = {"Python": [(it.arrival, it.instant_ns) for it in (next(quotes) for _ in range(count))]}
quotes = (it for it in map(json.loads, command.stdout) if it.get("text") == "quote")
got["the command"] = [(it["arrival"], it["instant_ns"]) for it in (next(quotes) for _ in range(count))]
stale = 0
for reader, seen in got.items():
    ages = [(time.time_ns() - instant_ns) / 1e9 for arrival, instant_ns in seen if arrival == "on_time"]
    rig.say(f"{reader}: {len(ages)} of {count} are on_time, the oldest by {max(ages, default=0):.1f} s")
    stale += len(ages)
rig.end(stale, f"{stale} orders that waited for 3 s or more were called on_time")

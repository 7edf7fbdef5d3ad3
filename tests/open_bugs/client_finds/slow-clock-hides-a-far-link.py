#!/usr/bin/env python3
"""Bug 20.2: a far trader whose clock is behind by about its link's delay is told `on_time` for stale orders.

The link to the node takes 10 ms each way, and the trader's clock is 10 ms behind. Every order is then
over 10 ms old, and must be `late`. In the control the clock is right. With `step` as a second argument,
the link slows to 50 ms after the trader has connected, and the clock is then set back by a second.

Not in CI: its set-up has not had 20 runs.
"""

import json
import subprocess
import sys
import time

import evencast
import rig

PYTHON = """
import evencast, json, sys
for event in evencast.Subscriber(sys.argv[1]):
    kind = type(event).__name__.lower()
    more = {"arrival": event.arrival.name.lower(), "instant_ns": event.instant_ns} if kind == "order" else {}
    print(json.dumps({"type": kind, **more}), flush=True)
"""
STEP = sys.argv[2:] == ["step"]


def read(name, output):
    for event in map(json.loads, output):
        if event["type"] == "live":
            ages_ms[name] = []
        elif event["type"] == "order":
            ages_ms[name].append((event["arrival"], (time.time_ns() - event["instant_ns"]) / 1e6))


rig.venue(3)
clock, link, ages_ms = rig.Clock(0 if rig.CONTROL or STEP else -0.010), rig.Link(2), {}
link.delay_s = 0 if STEP else 0.010
for name, words in [
    ("the command", [rig.BIN, "subscribe", "--json", "--api", link.address]),
    ("Python", [sys.executable, "-c", PYTHON, link.address]),
]:
    rig.thread(read, name, subprocess.Popen(words, stdout=subprocess.PIPE, env=clock.env).stdout)
rig.until(lambda: len(ages_ms) == 2, 30, "they did not subscribe")
if STEP:
    link.delay_s = 0.050
    time.sleep(2)
    clock.set(0 if rig.CONTROL else -1)
time.sleep(2)
publisher = evencast.Publisher(rig.api(1))
for _ in range(40):
    publisher.publish(b"quote")
    time.sleep(0.13)
rig.until(lambda: all(len(it) == 40 for it in ages_ms.values()), 30, "the orders did not come")
stale = {name: [age for arrival, age in it if arrival == "on_time"] for name, it in ages_ms.items()}
words = [f"{name} {len(it)}, the freshest {min(it, default=0):.0f} ms old" for name, it in stale.items()]
rig.end(any(stale.values()), "of 40 orders, these were on_time: " + "; ".join(words))

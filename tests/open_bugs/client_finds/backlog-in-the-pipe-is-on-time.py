#!/usr/bin/env python3
"""Bug 12.8: `evencast subscribe` prints `on_time` for orders that go behind a long backlog in its pipe.

Orders come every 20 ms. The program reads one line at a time, and takes 30 ms over each, so its pipe is never
empty. No order that it gets over 500 ms old may be `on_time`. In the control it reads through the Python
library instead.

Not in CI: its set-up has not had 20 runs.
"""

import itertools
import json
import subprocess
import time

import evencast
import rig

ORDERS = 250


def publish():
    with evencast.Publisher(rig.api(1)) as publisher:
        for _ in range(2 * ORDERS):
            publisher.submit(b"quote")
            time.sleep(0.02)


rig.venue(3)
if rig.CONTROL:
    orders = ((it.arrival, it.instant_ns) for it in evencast.Subscriber(rig.api(2)).orders())
else:
    command = rig.spawn("subscribe", "--api", rig.api(2), "--json", stdout=subprocess.PIPE, bufsize=0)
    rig.until(lambda: b'"live"' in command.stdout.readline(), 10, "the command did not subscribe")
    events = map(json.loads, command.stdout)
    orders = ((it["arrival"], it["instant_ns"]) for it in events if it["type"] == "order")
rig.thread(publish)
got = []
for arrival, instant_ns in itertools.islice(orders, ORDERS):
    got.append((arrival, (time.time_ns() - instant_ns) // 10**6))
    time.sleep(0.03)
rig.need(got[-1][1] > 1000, "the program did not fall behind")
ages_ms = [age_ms for arrival, age_ms in got if arrival == "on_time" and age_ms > 500]
rig.end(ages_ms, f"the ages of stale orders that were on_time, in ms: {ages_ms}")

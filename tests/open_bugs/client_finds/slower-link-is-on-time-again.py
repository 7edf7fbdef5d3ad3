#!/usr/bin/env python3
"""Bug 12.7: two minutes after a trader's link has slowed, its stale orders are `on_time` again.

A Python subscriber and `evencast subscribe` connect through a quick link. That breaks, and they reconnect
through one that takes 50 ms each way. No order that is over 40 ms old may be `on_time` in the next 135 s. In
the control the link is slow from the start.

Not in CI: its set-up has not had 20 runs.
"""

import json
import subprocess
import time

import evencast
import rig

DELAY_S = 0.05
rig.venue(3)
link, seen = rig.Link(2), {"Python": [], "the command": []}
link.delay_s = DELAY_S if rig.CONTROL else 0
subscriber = evencast.Subscriber(link.address)
command = rig.spawn("subscribe", "--api", link.address, "--json", stdout=subprocess.PIPE)
rig.until(lambda: b'"live"' in command.stdout.readline(), 10, "the command did not subscribe")


def follow(name, orders):
    for arrival, instant_ns in orders:
        seen[name].append(arrival == "on_time" and time.time_ns() - instant_ns > 40e6)


printed = (it for it in map(json.loads, command.stdout) if it["type"] == "order")
rig.thread(follow, "Python", ((it.arrival, it.instant_ns) for it in subscriber.orders()))
rig.thread(follow, "the command", ((it["arrival"], it["instant_ns"]) for it in printed))
link.delay_s = DELAY_S
link.cut()
with evencast.Publisher(rig.api(1)) as publisher:
    stop_at = time.time() + 135
    while time.time() < stop_at:
        publisher.publish(b"quote")
        time.sleep(0.2)
rig.need(all(len(it) > 500 for it in seen.values()), "too few orders came")
stale = {name: sum(it) for name, it in seen.items()}
rig.end(any(stale.values()), f"orders that were on_time and over 40 ms old: {stale}")

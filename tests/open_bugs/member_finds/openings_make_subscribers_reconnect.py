#!/usr/bin/env python3
"""Bug 186.6: one member must not make an honest node's subscribers get other members' orders late.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names, and the packages
blake3 and cryptography.

Six times a second, the false member shows node 5 one opening and the clerks another, which bars nobody. Each
time `evencast subscribe` at node 5 drops its connection, and gets node 1's next orders as `replayed`.
CONTROL=1 shows all of them the same opening.
"""

import json
import subprocess
import time

from false_batches import COPY, sign, take_over
from false_frames import meanwhile, send, venue
from rig import BINARY, CONTROL, Link, end, need, new_id, say, until

events = []


def attack(key, place):
    while True:
        (lost, _), (won, place) = (sign(key, place, time.time_ns(), jump=it) for it in (1 << 19, 1 << 20))
        send((5, 1, COPY + (won if CONTROL else lost)), *((to, 1, COPY + won) for to in (1, 2, 3, 4)))
        time.sleep(0.15)


def read():
    command = [BINARY, "subscribe", "--json", "--api", "unix:5.sock"]
    for line in subprocess.Popen(command, stdout=subprocess.PIPE).stdout:
        events.append({**json.loads(line), "read_ns": time.time_ns()})


venue()
key, place = take_over()
meanwhile(read), need(until(lambda: events, 10), "a subscription")
meanwhile(lambda: attack(key, place))
link = Link(1)
for _ in range(3000):
    link.send(new_id(), b"order"), link.read(0.0001), time.sleep(0.002)
time.sleep(1)
orders = [it for it in events if it["type"] == "order"]
need(len(orders) == 3000, "every order")
late = sorted((it["read_ns"] - it["instant_ns"]) / 1e6 for it in orders if it["arrival"] == "replayed")
say("it subscribed", sum(it["type"] == "live" for it in events), "times")
late and say(
    f"replayed orders were {late[len(late) // 2]:.1f} ms late at the median, and {late[-1]:.1f} at most"
)
end(late, f"{len(late)} of 3,000 honest orders came as `replayed`")

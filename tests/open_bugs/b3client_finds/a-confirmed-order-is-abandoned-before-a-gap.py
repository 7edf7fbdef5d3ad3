#!/usr/bin/env python3
"""Bug 214.1: a subscriber is told `abandoned` of a confirmed order, when it resumes before a gap.

No node fails. A subscriber saves its cursor as it handles an order, and returns after the logs have wrapped.
With CONTROL=1 it reads on for two seconds before it saves.
Not in CI: it takes two minutes, and has not had its 20 runs.
"""

import os
import time

import evencast
from rig import CONTROL, confirm, ec, end, found, need, nodes, publish, ready, say, sh, start

ORDER = b"buy 10"


def read(subscriber, seconds):
    stop_at, events = time.time() + seconds, []
    while time.time() < stop_at:
        events.append(subscriber.receive(0.2))
    return events


found(4), sh("sed -i 's/retention_mib = 1024/retention_mib = 1/' ?.toml"), ec("venue", "found")
start(1, 2, 3, 4), need(ready(*nodes, limit=90) and confirm(4, b"first"), "a cold start")
with evencast.Subscriber("unix:1.sock") as subscriber:
    read(subscriber, 1)
    need(answer := publish(4, ORDER), "an order"), need(answer[0] == "confirmed", "its confirmation")
    next(it for it in subscriber.orders() if it.data == ORDER)
    read(subscriber, 2 if CONTROL else 0)
    saved = subscriber.save()
with evencast.Tape("unix:1.sock", start=0) as tape:
    say("on the tape:", next(it for block in tape for it in block.orders if it.data == ORDER).sequence)
for _ in range(110):
    [publish(4, os.urandom(4000), "accepted") for _ in range(5)], time.sleep(0.9)
with evencast.Subscriber("unix:1.sock", start=saved) as subscriber:
    told = [it for it in read(subscriber, 10) if isinstance(it, evencast.Abandoned | evencast.Gap)]
need(any(isinstance(it, evencast.Gap) for it in told), "a gap")
end(
    any(isinstance(it, evencast.Abandoned) for it in told),
    f"order {answer[2]} is confirmed, and then: {told}",
)

#!/usr/bin/env python3
"""Bug 214.2: a resumed subscriber is told `gap` just as the paused publisher that holds the orders returns.

Only node 4 holds its first orders. It is paused for 12 s, while a subscriber resumes at each other node.
With CONTROL=1 it is not paused.
Not in CI: it takes two minutes, is a race, and has not had its 20 runs.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import evencast
from rig import CONTROL, confirm, ec, end, found, need, nodes, pause, publish, ready, resume, sh, start


def gaps_at(n):
    began, gaps = time.time(), []
    with evencast.Subscriber(f"unix:{n}.sock", start=saved) as subscriber:
        while not isinstance(it := subscriber.receive(60), evencast.Live):
            need(it, "the end of the replay")
            if isinstance(it, evencast.Gap):
                gaps.append(f"node {n} after {time.time() - began:.1f} s: {it}")
    return gaps


found(4), sh("sed -i 's/retention_mib = 1024/retention_mib = 1/' [123].toml"), ec("venue", "found")
start(1, 2, 3, 4), need(ready(*nodes, limit=90) and confirm(4, b"first"), "a cold start"), time.sleep(1)
with evencast.Subscriber("unix:1.sock", start="beginning") as subscriber:
    while not isinstance(subscriber.receive(), evencast.Live):
        pass
    saved = subscriber.save()
for _ in range(105):
    [publish(4, os.urandom(4000), "accepted") for _ in range(5)], time.sleep(0.9)
CONTROL or pause(4)
with ThreadPoolExecutor() as pool:
    replays = pool.map(gaps_at, (1, 2, 3))
    time.sleep(12), resume(4)
    gaps = [it for replay in replays for it in replay]
need(not gaps_at(4), "the orders at their publisher")
end(gaps, f"gaps over orders that node 4 holds: {gaps}")

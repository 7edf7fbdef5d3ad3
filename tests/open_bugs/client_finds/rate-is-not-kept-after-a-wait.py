#!/usr/bin/env python3
"""Bug 8.3: `evencast publish --rate` sends all that waited at once, and loses it to `over_rate`.

The venue allows 200 orders a second, and the command is told to send at most 100. Its node is cut off for 4
s, which it waits out. Every line must be published, and no second may hold many more than 100. In the
control the node is not cut off.
"""

import collections
import json
import time
from pathlib import Path

import rig

rig.venue(3, orders_per_s=200)
Path("lines").write_text("".join(f"line {n}\n" for n in range(800)))
with open("lines") as lines, open("outcomes", "w") as outcomes:
    command = rig.spawn("publish", "--api", rig.api(1), "--json", "--rate", 100, stdin=lines, stdout=outcomes)
time.sleep(1)
if not rig.CONTROL:
    rig.pause(2, 3)
    rig.until(lambda: rig.status(1)["health"]["cut_off"], 10, "node 1 is not cut off")
    time.sleep(4)
    rig.resume(2, 3)
command.wait()
told = map(json.loads, Path("outcomes").read_text().splitlines())
counts = collections.Counter(it.get("reason", it["type"]) for it in told)
instants = [it["instant_ns"] for it in rig.orders(1)]
most = max(sum(0 <= it - start < 1e9 for it in instants) for start in instants)
rig.end(counts["over_rate"] or most > 130, f"{dict(counts)}, with up to {most} orders in one second")

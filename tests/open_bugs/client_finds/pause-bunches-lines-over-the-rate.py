#!/usr/bin/env python3
"""Bug 12.9: a node that pauses for 2 s refuses the lines of `publish --rate` as `over_rate`.

The venue allows 200 orders a second, and the command sends 100. Its node is paused for 2 s. Every line must
be confirmed. In the control the node is not paused.

Not in CI: its set-up has not had 20 runs.
"""

import collections
import json
import time
from pathlib import Path

import rig

LINES = 500
rig.venue(3, orders_per_s=200)
Path("lines").write_text("".join(f"line {n}\n" for n in range(LINES)))
with open("lines") as lines, open("outcomes", "w") as out:
    command = rig.spawn("publish", "--api", rig.api(1), "--json", "--rate", 100, stdin=lines, stdout=out)
rig.until(Path("outcomes").read_text, 10, "no line was confirmed")
if not rig.CONTROL:
    rig.pause(1)
    time.sleep(2)
    rig.resume(1)
command.wait(60)
outcomes = map(json.loads, Path("outcomes").read_text().splitlines())
counts = collections.Counter(it.get("reason", it["type"]) for it in outcomes)
rig.end(counts["confirmed"] < LINES, f"the outcomes are {dict(counts)}")

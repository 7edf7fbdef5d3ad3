#!/usr/bin/env python3
"""Bug 8.20: after one outage as long as its timeout, `publish --rate` stays a whole timeout behind.

The command reads a file at 500 lines a second, with a timeout of 2 s. Its node is down for 3 s. Every line
that is read once the node is well again must be confirmed within a second. In the control the node stays
up.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import collections
import json
import time
from pathlib import Path

import rig

RATE, SECONDS = 500, 15
rig.venue(3)
Path("lines").write_text("".join(f"line {n}\n" for n in range(RATE * SECONDS)))
with open("lines") as lines, open("outcomes", "w") as out:
    words = ("--api", rig.api(1), "--json", "--rate", RATE, "--timeout", 2)
    command, began = rig.spawn("publish", *words, stdin=lines, stdout=out), time.time()
time.sleep(1)
if not rig.CONTROL:
    rig.stop(1)
    time.sleep(3)
    rig.start(1)
rig.ready(1)
well_s = time.time() - began + 3
rig.need(well_s < SECONDS - 4, "the node took too long to start")
command.wait(60)
outcomes = [json.loads(it) for it in Path("outcomes").read_text().splitlines()][int(well_s * RATE) :]
counts = collections.Counter(it.get("reason", it["type"]) for it in outcomes)
waits = [it["instant_ns"] / 1e9 - began - int(it["text"].split()[1]) / RATE for it in rig.orders(2)[-100:]]
rig.end(
    counts["confirmed"] < len(outcomes) or min(waits) > 1,
    f"lines read 3 s or more after the node was well: {dict(counts)}. The last waited {min(waits):.2f} s",
)

#!/usr/bin/env python3
"""Bug 8.21: `subscribe --cursor` that is stopped while its reader is busy shows the pipe's orders twice.

A program stops the command with SIGTERM, waits for it, reads its output to the end, and runs it again. No
order may come twice. In the control the program reads before it waits.
"""

import collections
import json
import subprocess
import time

import rig

rig.venue(3)
words = ("subscribe", "--api", rig.api(2), "--json", "--from", "beginning", "--cursor", "place.json")
command = rig.spawn(*words, stdout=subprocess.PIPE, text=True)
for n in range(20):
    rig.publish(1, f"order {n}")
    time.sleep(0.1)
command.terminate()
if not rig.CONTROL:
    command.wait(20)
text = command.stdout.read()
status = command.wait(20)
text += rig.ec(*words, "--until-live")
counts = collections.Counter(it["text"] for it in map(json.loads, text.splitlines()) if it["type"] == "order")
rig.need(len(counts) == 20, "orders are missing")
twice = sum(it > 1 for it in counts.values())
rig.end(twice, f"{twice} of 20 orders came twice, and the command exited with {status}")

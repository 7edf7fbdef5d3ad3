#!/usr/bin/env python3
"""Bug 24.4: resuming at another node shortens a file whose last line was cut, so `tail -f` starts again.

The line and the cursor are as a kill in the middle of a write leaves them. The file must only grow. The
control resumes at the same node.
"""

import os
from pathlib import Path

import rig

rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="a\nb\n")
rig.until(lambda: len(rig.orders(2)) == len(rig.orders(3)) == 2, 60, "the orders did not come")
file, place = Path("orders.json"), Path("place.json")


def subscribe(node, *more):
    words = ["--api", rig.api(node), "--from", "beginning", "--cursor", place, "--json", *more]
    with file.open("a") as out:
        rig.need(rig.spawn("subscribe", *words, stdout=out).wait() == 0, "a run failed")


subscribe(2, "--count", 1)
saved = place.read_text()
subscribe(2, "--count", 1)
place.write_text(saved)
os.truncate(file, file.stat().st_size - 3)
left = file.read_text()
subscribe(2 if rig.CONTROL else 3, "--until-live")
rig.end(not file.read_text().startswith(left), f"the file had {left[-120:]!r}")

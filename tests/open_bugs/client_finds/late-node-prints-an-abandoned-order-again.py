#!/usr/bin/env python3
"""Bug 29.8: resuming at a node that has not heard of an abandonment prints the abandoned order again.

`subscribe --json --cursor >> FILE` prints an order and its `abandoned`, and its cursor is as a crash leaves
it. It resumes at a node that is cut off with that order. The control resumes at the same node.
"""

import shutil
from pathlib import Path

import evencast
import rig

rig.venue(8)
publisher, rest = evencast.Publisher(rig.api(1)), [4, 5, 6, 7, 8]
publisher.publish(b"opening")
rig.part([1, 2, 3], rest)
quote = publisher.submit(b"quote", timeout_s=60)
rig.until(lambda: len(rig.orders(2)) == len(rig.orders(3)) == 2, 60, "the quote did not spread")
rig.stop(1)
shutil.rmtree("data1")
rig.part([2, 3], [1, *rest])
rig.start(1)
quote.confirmed()
rig.part([3], [1, 2, *rest])
rig.until(lambda: len(rig.orders(2)) == 3, 60, "node 2 did not follow the lost disk")

file = Path("orders.json")
for node in 2, 2 if rig.CONTROL else 3:
    Path("place.json").write_text('{"version":1,"cursor":{}}')
    with file.open("a") as out:
        words = ["--api", rig.api(node), "--cursor", "place.json", "--until-live", "--json"]
        rig.need(rig.spawn("subscribe", *words, stdout=out).wait() == 0, "a run failed")
count = file.read_text().count('"quote"')
rig.end(count != 2, f"the file has the quote and its retry in {count} lines")

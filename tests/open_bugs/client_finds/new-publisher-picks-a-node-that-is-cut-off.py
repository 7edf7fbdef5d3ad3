#!/usr/bin/env python3
"""Bug 81.3: a new publisher uses its first endpoint for a second, though that node greets it as cut off.

So a program that connects, publishes and ends, as the manual's first example does, fails each time while its
second node is healthy. So does `evencast publish` with `--expires-in 0.5` or `--fail-fast`.
CONTROL=1 kills the first node instead.
"""

import evencast
from traders import api, command, outcome, rig, venue

venue(3, "clerks n2 n3")
if rig.CONTROL:
    rig.kill(1)
else:
    rig.block(rig.apart([1], [2, 3]))
    rig.need(rig.until(lambda: rig.status(1)["health"]["refusal"] == "cut_off", 10), "node 1 is cut off")
rig.need(rig.confirm(2), "the second node confirms orders")
both = f"{api(1)},{api(2)}"
with evencast.Publisher(both) as publisher:
    answers = [outcome(publisher.submit(b"buy 10 at 99"))]
for option in "--expires-in=0.5", "--fail-fast":
    answers.append(command("publish", "--api", both, option, "buy 10 at 99").stdout[33:].strip())
rig.end(any("refused" in it for it in answers), f"Python, --expires-in and --fail-fast: {answers}")

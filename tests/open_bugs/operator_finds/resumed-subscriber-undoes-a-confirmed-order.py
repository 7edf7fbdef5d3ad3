#!/usr/bin/env python3
"""Bug 102.1: a subscriber that resumes must not be told to undo a writer's order that is confirmed.

It reads the order at node 1, which then loses its disk. The writer sends the order again through node 2.
The subscriber resumes with `--after` and plain lines. If OLD names the command of 0.4.0, it resumes from
that release's cursor instead. The control resumes from a cursor of the present release.

Not in CI: it has not had its 20 runs.
"""

import os
from pathlib import Path

import evencast
from stage import ALL, CONTROL, api, end, open_venue, rig, run

old = None if CONTROL else os.environ.get("OLD")
subscribe = ["subscribe", "--from", "beginning", "--cursor", "cursor.json"]
subscribe += [] if CONTROL or old else ["--after", "handled"]
open_venue()
writer = evencast.Writer("maker", api(1, 2), lease_s=30)
(first := writer.submit(b"first")).confirmed()
lost = first.publisher
rig.block(rig.apart([lost], ALL))
order = writer.submit(b"buy 10 at 99")
shown = run(*subscribe, "--count", 2, "--api", api(lost), binary=old or rig.BINARY).stdout
rig.need([it.split()[0] for it in shown.splitlines()] == [str(lost)] * 2, "a reading of the first copy")
Path("handled").write_text(shown)
rig.kill(lost), rig.wipe(lost), rig.block()
rig.say("the order is confirmed as", order.confirmed(), "of node", order.publisher)
later = [run(*subscribe, "--until-live", "--api", api(3))]
rig.start(lost), rig.need(rig.ready(lost, limit=60), "a start on a new disk")
rig.ec("publish", "last", "--api", api(lost))
later.append(run(*subscribe, "--count", 1, "--api", api(3)))
orders, events = "".join(it.stdout for it in later), "".join(it.stderr for it in later)
print(shown + orders + events)
end("abandoned" in events.lower() and "buy 10" not in orders, "those are the orders and the events")

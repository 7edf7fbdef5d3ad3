#!/usr/bin/env python3
"""Bug 116.1: `subscribe --after` prints a retried order a second time, if it restarts after a lost disk.

Not in CI: it has not had 20 runs. With `CONTROL=1` the command runs on, and is not started again.
"""

import subprocess
from pathlib import Path

from stage import CONTROL, api, end, open_venue, rig

# isort: split
import evencast

HANDLED, EVENTS = Path("handled"), Path("events")


def subscribe():
    words = [rig.BINARY, "subscribe", "--api", api(1), "--cursor", "cursor", "--after", HANDLED]
    with HANDLED.open("a") as handled, EVENTS.open("w") as events:
        command = subprocess.Popen(words, stdout=handled, stderr=events)
    await_text(EVENTS, "live")
    return command


def await_text(file, text):
    rig.need(rig.until(lambda: text in file.read_text(), 60), f"{text!r} in {file}")


open_venue()
command, publisher = subscribe(), evencast.Publisher(api(1))
publisher.publish(b"first")
rig.block(rig.one_way([1], [2, 3, 4]))
order = publisher.submit(b"buy 10 at 99", timeout_s=60)
await_text(HANDLED, "buy 10 at 99")
rig.kill(1), rig.wipe(1), rig.block(), rig.start(1)
order.confirmed(), await_text(EVENTS, "stands again")
if not CONTROL:
    command.terminate(), command.wait(), subscribe()
publisher.publish(b"last"), await_text(HANDLED, "last")
print(HANDLED.read_text(), EVENTS.read_text(), sep="")
times = HANDLED.read_text().count("buy 10 at 99")
end(times != 1, f"lines with the order: {times}")

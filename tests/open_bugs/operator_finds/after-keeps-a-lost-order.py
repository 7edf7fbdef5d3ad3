#!/usr/bin/env python3
"""Bug 116.2: after a restart, `subscribe --after` says to keep a writer's order of which no copy stands.

Not in CI: it has not had 20 runs. With `CONTROL=1` the command runs on, and is not started again.
"""

import re
import subprocess
import time
from pathlib import Path

import rig
from rig import CONTROL, end
from stage import api, open_venue

# isort: split
import evencast

HANDLED, EVENTS, PROXY = Path("handled"), Path("events"), Path("proxy.sock")


def subscribe():
    words = [rig.BINARY, "subscribe", "--api", api("proxy"), "--cursor", "cursor", "--after", HANDLED]
    with HANDLED.open("a") as handled, EVENTS.open("w") as events:
        command = subprocess.Popen(words, stdout=handled, stderr=events)
    await_text(EVENTS, "live")
    return command


def await_text(file, text):
    rig.need(rig.until(lambda: text in file.read_text(), 25), f"{text!r} in {file}")


open_venue()
rig.ec("venue", "clerks", "n3", "n4"), time.sleep(8)
PROXY.symlink_to("2.sock")
command, writer = subscribe(), evencast.Writer("maker", [api(1), api(2)], lease_s=5)
writer.publish(b"first")
# Both nodes of the firm reach each other, and no clerk hears them.
rig.block(rig.one_way([1, 2], [3, 4]))
order = writer.submit(b"buy 10 at 99", timeout_s=5)
await_text(HANDLED, "buy 10 at 99"), rig.kill(1)
await_text(EVENTS, f"{order.id:032x} again, through node 2")
writer.submit(b"later", timeout_s=3)
await_text(HANDLED, "later"), rig.kill(2), PROXY.unlink(), PROXY.symlink_to("3.sock")
writer.close()
rig.wipe(1), rig.block(), rig.start(1)
rig.need(rig.ready(1), "the first new disk")
evencast.Publisher(api(1)).publish(b"middle"), await_text(HANDLED, "middle")
if not CONTROL:
    command.terminate(), command.wait(), subscribe()
time.sleep(2)
rig.wipe(2), rig.start(2)
rig.need(rig.ready(2), "the second new disk")
evencast.Publisher(api(2)).publish(b"last"), await_text(HANDLED, "last")
print(HANDLED.read_text(), EVENTS.read_text(), sep="")
with evencast.Tape(api(3), start=0) as tape:
    texts = (it.data for block in tape for it in block.orders)
    rig.need(b"buy 10 at 99" not in iter(texts.__next__, b"last"), "the loss of both copies")
[number] = [int(it.split()[1]) for it in HANDLED.read_text().splitlines() if it.endswith("buy 10 at 99")]
lost = re.findall(r"abandoned: node 1 .* from (\d+) up to (\d+)", EVENTS.read_text())
is_undone = any(int(start) <= number < int(stop) for start, stop in lost)
end(not is_undone, f"the order that is on no tape was {'withdrawn' if is_undone else 'kept'}")

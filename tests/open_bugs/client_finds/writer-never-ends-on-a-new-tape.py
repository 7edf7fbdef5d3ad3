#!/usr/bin/env python3
"""Bug 81.16: a writer that stays open while its venue begins a new tape never ends, and never counts again.

A venue of one loses its disk. The new tape voids each of the writer's orders as `fenced`, but the orders end
as unknown, and `ended` stays None. So a loop such as that of examples/book/maker.py never opens the name
again. CONTROL=1 keeps the disk.
"""

import time

import evencast
from traders import api, outcome, rig, taped, venue

venue(1)
writer = evencast.Writer("maker", api(1))
writer.publish(b"before")
rig.kill(1)
if not rig.CONTROL:
    rig.wipe(1)
time.sleep(2)
rig.start(1)
rig.need(rig.ready(1) and rig.confirm(1), "the node confirms orders again")
# By then the new tape is longer than the old one was.
time.sleep(5)
answer = outcome(writer.submit(b"after", timeout_s=3))
voids = [str(it.void) for it in taped(1) if it.data == b"after"]
rig.end(answer != "confirmed" and not writer.ended, f"{answer}, on the tape {voids}, ended: {writer.ended}")

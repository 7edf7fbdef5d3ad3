#!/usr/bin/env python3
"""Bug 36.2: after an upgrade, a leaver's unconfirmed order keeps disks that were replaced from `caught_up`.

On the earlier build, in a venue of eight with no signers, node 1's last order reaches only nodes 2 and 3, and
it is removed. Nodes 4 to 8 replace their disks, one at a time, and all are ready. All then stop, and start on
the new build. CONTROL=1 lets that order reach everyone.

Not in CI: its set-up has not had 20 runs. It also needs EARLIER, the path of a build such as 8dbe794.
"""

import os
import time

import rig
from rig import (
    CONTROL,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    is_ready,
    kill,
    need,
    publish,
    ready,
    shows,
    start,
    stop,
    until,
    wipe,
)

need("EARLIER" in os.environ, "EARLIER names the earlier build")
new, rig.BINARY = rig.BINARY, os.environ["EARLIER"]
others = range(2, 9)
found(8), start(1, *others), need(ready(1, *others) and confirm(1), "a confirmed order"), time.sleep(1)
CONTROL or block(apart([1, 2, 3], others[2:]))
publish(1, b"stray", "accepted")
need(until(lambda: shows(2, b"stray") and shows(3, b"stray"), 5), "the order spreads")
kill(1), ec("venue", "remove", "n1"), time.sleep(6), block(), time.sleep(3)
for n in others[2:]:
    need(ready(*others), "all are ready"), kill(n), wipe(n), start(n), time.sleep(3)
time.sleep(8), need(ready(*others), "all are ready on the earlier build"), stop(*others)
rig.BINARY = new
start(*others), time.sleep(25), ready(*others, limit=20)
stuck = [n for n in others if not is_ready(n)]
end(stuck, f"nodes that are not ready: {stuck}")

#!/usr/bin/env python3
"""Bug 19.4: a new disk never stands by a leaver's orders, so the holder of another version never goes back.

In a venue of five, two processes with node 1's key sign orders under the same numbers. Node 5 is given one
version and cut off, and the others confirm the other. Member 1 is removed, node 2 replaces its disk and
catches up, and the cut heals. CONTROL=1 keeps member 1. KEEP=1 keeps the disk.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    kill,
    need,
    ready,
    replay,
    shows,
    sign_two_versions,
    start,
    start_on_version,
    status,
    until,
    wipe,
)

everyone = range(1, 6)
found(5)
start(*everyone)
need(ready(*everyone) and confirm(1), "a confirmed order")
true, false = sign_two_versions(5)
block(apart([1, 5], [2, 3, 4])), start_on_version(false)
need(until(lambda: len(replay(5, 1)) == len(replay(1, 1)), 20), "node 5 takes one version")
kill(1), block(apart([5], everyone)), start_on_version(true)
need(ready(1) and confirm(1, b"confirmed"), "the other is confirmed")
if not CONTROL:
    kill(1), ec("venue", "remove", "n1"), time.sleep(5)
kill(2), os.environ.get("KEEP") or wipe(2), start(2)
need(ready(2) and shows(2, b"confirmed"), "node 2 catches up")
time.sleep(3)
block()
has_it = until(lambda: shows(5, b"confirmed") or time.sleep(1), int(os.environ.get("WAIT", 30)))
end(not has_it, f"node 5 has the confirmed order: {bool(has_it)}; it says {status(5)['health']}")

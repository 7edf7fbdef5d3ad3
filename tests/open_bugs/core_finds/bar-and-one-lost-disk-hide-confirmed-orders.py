#!/usr/bin/env python3
"""Bug 19.2: once a member is barred, one lost disk keeps its confirmed orders from half the venue for good.

In a venue of seven, two processes with node 1's key sign orders under the same numbers. Nodes 6 and 7 are
given one version, and nodes 2 to 5 confirm the other. Node 2 then replaces its disk as the cut heals.
CONTROL=1 keeps its disk. LEAVE=1 removes node 2 instead.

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
    say,
    shows,
    sign_two_versions,
    start,
    start_on_version,
    status,
    until,
    wipe,
)

everyone, peers = range(1, 8), [2, 3, 4, 5, 6, 7]
found(7)
start(*everyone)
need(ready(*everyone) and confirm(1), "a confirmed order")
false, true = sign_two_versions(7)
block(apart([1, 6, 7], [2, 3, 4, 5])), start_on_version(false)
need(until(lambda: all(len(replay(n, 1)) == len(replay(1, 1)) for n in (6, 7)), 20), "two nodes take one")
kill(1), block(apart([6, 7], [1, 2, 3, 4, 5])), start_on_version(true)
need(ready(1) and confirm(1, b"confirmed"), "the other is confirmed")
kill(1, 2), block()
need(until(lambda: all(status(n)["members_barred"] for n in peers[1:]), 20), "member 1 is barred")
if os.environ.get("LEAVE"):
    ec("venue", "remove", "n2"), peers.remove(2)
else:
    CONTROL or wipe(2), start(2), ready(2, limit=10)
until(lambda: all(shows(n, b"confirmed") for n in peers) or time.sleep(1), int(os.environ.get("WAIT", 40)))
lacking = [n for n in peers if not shows(n, b"confirmed")]
for n in lacking:
    told = {it[0] for it in replay(n, 1)}
    say(f"node {n} has caught_up: {status(n)['health']['caught_up']}, and its replay has {told}")
end(lacking, f"the nodes {lacking} lack the confirmed order")

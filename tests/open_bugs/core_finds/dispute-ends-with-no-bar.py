#!/usr/bin/env python3
"""Bug 19.3: a publisher that gave numbers two meanings is not barred, and nobody is told `equivocated`.

In a venue of five, two processes with node 1's key sign orders under the same numbers. Node 5 is given the
version that ends higher, and a subscriber reads it. The others confirm the other version. Node 5 goes back
once the cut heals, and the subscriber then returns. CONTROL=1 swaps the two versions.
REVOKE=1 revokes the key before the cut heals, and asks only that the subscriber is told `fork`.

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
    standing,
    start,
    start_on_version,
    status,
    until,
)

everyone = range(1, 6)
found(5)
start(*everyone)
need(ready(*everyone) and confirm(1), "a confirmed order")
true, false = sign_two_versions(5)[:: -1 if CONTROL else 1]
block(apart([1, 5], [2, 3, 4])), start_on_version(false)
need(until(lambda: len(replay(5, 1)) == len(replay(1, 1)), 20), "node 5 takes one version")
before = replay(5, 1)
kill(1), block(apart([5], everyone)), start_on_version(true)
need(ready(1) and confirm(1, b"last"), "the other is confirmed")
if is_revoked := os.environ.get("REVOKE"):
    kill(1), ec("venue", "revoke", "n1", ec("keygen", "new.key")), time.sleep(2)
block()
need(until(lambda: shows(5, b"last"), 30), "node 5 goes back")
time.sleep(5)
after = replay(5, 1, {1: before[-1][2] + 1})
kept, confirmed = standing(before + after), standing(replay(2, 1))
barring = [n for n in everyone[1:] if status(n)["members_barred"]]
is_revoked or say(f"member 1 confirms orders: {bool(confirm(1, limit=2))}")
say("on its return the subscriber is told", [it[:4] for it in after if it[0] != "order"])
false_ones, missed = sum(it not in confirmed for it in kept), sum(it not in kept for it in confirmed)
end(
    not (any(it[0] == "fork" for it in after) if is_revoked else barring),
    f"the nodes {barring} bar it; the subscriber keeps {false_ones} false orders, and lacks {missed} true",
)

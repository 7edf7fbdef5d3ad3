#!/usr/bin/env python3
"""Bug 19.1: a node that has gone back to the confirmed version of a chain tells every replay of a false gap.

In a venue of five, two processes with node 1's key sign orders under the same numbers. Node 5 is given the
version that opens lower, and the others confirm the other. Node 5 goes back once the cut heals, and is then
asked for a replay. No log has wrapped. CONTROL=1 swaps the two versions.

Not in CI: its set-up has not had 20 runs.
"""

from rig import (
    CONTROL,
    apart,
    block,
    confirm,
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
    until,
)

everyone = range(1, 6)
found(5)
start(*everyone)
need(ready(*everyone) and confirm(1), "a confirmed order")
false, true = sign_two_versions(5)[:: -1 if CONTROL else 1]
block(apart([1, 5], [2, 3, 4])), start_on_version(false)
need(until(lambda: len(replay(5, 1)) == len(replay(1, 1)), 20), "node 5 has all of it")
kill(1), block(apart([5], everyone)), start_on_version(true)
need(ready(1) and confirm(1, b"last"), "the other is confirmed")
kill(1), block()
need(until(lambda: shows(5, b"last"), 30), "node 5 goes back")
gaps = [it for it in replay(5, 1) if it[0] == "gap"]
end(gaps, f"a replay at node 5 tells of the gaps {gaps}")

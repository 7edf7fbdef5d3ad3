#!/usr/bin/env python3
"""Bug 9.1: after `venue rekey`, a node that gets a new disk by the manual's steps does not start.

Member 4 changes its key by the four steps of docs/rosters.md, and another member submits both rosters.
Then it follows "Replace a disk", and starts with an empty `data_dir`. CONTROL=1 has member 4 submit the
rosters itself. MOVE=1 moves the member to another port instead of changing its key.
"""

import os

from rig import (
    CONTROL,
    NODES,
    await_roster,
    enact,
    end,
    found,
    is_ready,
    last_words,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    stop,
    texts,
    until,
)

submitter = 4 if CONTROL else 1
found(4)
run_all(1, 2, 3, 4)
if os.environ.get("MOVE"):
    enact("move n4 127.0.0.1:7500", at=submitter)
    await_roster(2, 1, 2, 3, 4)
    stop(4)
    run_all(4)
else:
    sh("cd n4 && $E venue rekey")
    enact("requests ../n4/n4-rekey.request", at=submitter)
    await_roster(2, 1, 2, 3, 4)
    sh("cd n4 && $E venue rekey --finish")
    stop(4)
    run_all(4)
    enact("requests ../n4/n4-rekey-finish.request", at=submitter)
    await_roster(3, 1, 2, 3, 4)
need(publish(4, "before"), "an order after the change")

stop(4)
sh("rm -r n4/data")
start(4)
until(lambda: NODES[4].poll() is not None or is_ready(4), 30)
if not is_ready(4):
    advice = sh("cd n4 && $E validate", check=False).stdout
    end(False, f"the node does not come back: {last_words(4)}\nvalidate says: {advice}")
end("before" in texts(replay(4)), "the node came back from an empty data_dir")

#!/usr/bin/env python3
"""Bug 21.4: joiners never get a leaver's confirmed orders, if they were listed before it was removed.

In a venue of four, node 1 confirms an order and stops. Seven members are added, and member 1 is then
removed. Each change reaches the running nodes by itself. The seven start, and once they have caught up
the three founders replace their disks, one at a time. CONTROL=1 removes member 1 first. SIGNED=1 has a
signer enact the two changes.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    enact,
    end,
    found,
    hand_out,
    home,
    need,
    publish,
    replay,
    run_all,
    sh,
    stop,
    texts,
    until,
)

IS_SIGNED = bool(os.environ.get("SIGNED"))
JOINERS = range(5, 12)


def change(*edits):
    if IS_SIGNED:
        enact(*edits, at=2)
        sh("cp n2/venue.toml venue.toml")
    else:
        sh(" && ".join(f"$E venue {it}" for it in edits))
    hand_out()
    time.sleep(5)


def lacking():
    return [n for n in range(2, 12) if "confirmed" not in texts(replay(n))]


found(4, signed=IS_SIGNED)
run_all(1, 2, 3, 4)
need(publish(1, "confirmed"), "a confirmed order")
time.sleep(1)
stop(1)
steps = [[f"add n{n} 127.0.0.1:{7400 + n} {home(n)}" for n in JOINERS], ["remove n1"]]
for step in reversed(steps) if CONTROL else steps:
    change(*step)
run_all(*JOINERS)
until(lambda: not lacking(), 15)
print("the order is missing at", lacking(), "and node 5 tells", [it["type"] for it in replay(5)])
for n in (2, 3, 4):
    stop(n)
    sh(f"rm -r n{n}/data")
    run_all(n)
until(lambda: not lacking(), 5)
end(not lacking(), f"after the new disks, the confirmed order is missing at the nodes {lacking()}")

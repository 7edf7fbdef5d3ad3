#!/usr/bin/env python3
"""Bug 128.5: after a restart that takes given-up blocks back, a node serves the tape that it replaces.

The signers restart the tape at node 5's end, and later at the old clerks' end.
With CONTROL=1 node 5's tape is deleted before it returns, as the manual says.

Not in CI: it has not had its 20 runs.
"""

import json
import shutil
import time

import rig
from rig import CONTROL, apart, block, confirm, ec, end, kill, need, ready, start, status, stop, until

CLERKS, OTHERS = (1, 2, 3, 4), (5, 6, 7)


def restart_tape(at, *clerks):
    tape = status(at)["tape"]
    ec("venue", "propose", "clerks", *clerks)
    ec("venue", "propose", "restart-tape", tape["next"], tape["hash"])
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit")
    need(confirm(at, limit=60), "a restarted tape")
    return tape["next"]


def hash_at(n, number):
    printed = ec("tape", "--json", "--api", f"unix:{n}.sock", "--from", number, "--to", number, unless="")
    return printed and json.loads(printed)["hash"]


rig.found(7), ec("venue", "clerks", *CLERKS), ec("venue", "found"), start(*CLERKS, *OTHERS)
need(ready(*CLERKS, *OTHERS, limit=90), "a start"), time.sleep(1), block(apart(CLERKS, OTHERS))
need(all(confirm(1) for _ in range(60)), "later blocks"), kill(*CLERKS), block()
fork = restart_tape(5, 5)
stop(*OTHERS), start(*CLERKS), need(until(lambda: status(1).get("tape"), 30), "the old clerks"), time.sleep(2)
restart_tape(1, *CLERKS)
CONTROL and shutil.rmtree("data5/tape")
start(5), need(until(lambda: status(5).get("tape"), 30), "node 5"), time.sleep(10)
theirs, ours = hash_at(1, fork), hash_at(5, fork)
end(ours not in (theirs, None), f"block {fork} is {theirs} at node 1, and {ours} at node 5")

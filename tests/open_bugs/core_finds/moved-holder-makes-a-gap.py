#!/usr/bin/env python3
"""Bug 11.2: a node that was away while a publisher moved is told of a gap for orders that it holds.

In a signed venue of five, node 1 keeps 1 GiB and the others 1 MiB. Node 5 is stopped, node 1 moves to a new
address, and the small logs wrap. Node 5 then starts on its own disk, and learns of the move from its peers.
That is tried up to five times, from a copy of its disk. CONTROL=1 enacts a new seed and no move.

Not in CI: its set-up has not had 20 runs.
"""

import shutil
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    admit,
    confirm,
    ec,
    end,
    need,
    new_id,
    ready,
    replay,
    say,
    standing,
    start,
    stop,
    until,
    wipe,
)


def gaps(n):
    return [it for it in replay(n, 1) if it[0] == "gap"]


def enact(*words):
    ec("venue", "propose", *words)
    ec("venue", "sign", "--provider-asked", "--accept-late")
    ec("venue", "submit")


ec("venue", "new", "case")
for n in range(1, 6):
    admit(n, mib=1024 if n == 1 else 1)
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
enact("founding")
shutil.copy("venue.toml", "own.toml")
Path("5.toml").write_text(Path("5.toml").read_text().replace("venue.toml", "own.toml"))
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5) and confirm(1), "a confirmed order")
time.sleep(0.5)
stop(5)
shutil.copytree("data5", "saved")
enact("reseed") if CONTROL else enact("move", "n1", "127.0.1.21:7400")
time.sleep(4)
stop(1), start(1)
need(ready(1), "node 1 starts at its new address")
trader = Link(1)
for _ in range(3000):
    trader.send(new_id(), bytes(1000))
    trader.read(0.001)
need(confirm(1), "the orders are confirmed")
need(until(lambda: time.sleep(2) or all(map(gaps, (2, 3, 4))), 120), "the logs wrap")
time.sleep(6)
need(not gaps(1), "node 1 holds all its orders")
for _ in range(5):
    wipe(5)
    shutil.copytree("saved", "data5")
    start(5)
    need(ready(5), "node 5 starts")
    time.sleep(4)
    say(f"node 5 has {len(standing(replay(5, 1)))} of {len(standing(replay(1, 1)))} orders")
    if gaps(5):
        end(True, f"node 5 tells {gaps(5)}, though node 1 holds those orders")
    stop(5)
end(False, "node 5 always got every order")

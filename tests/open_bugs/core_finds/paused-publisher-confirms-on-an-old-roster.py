#!/usr/bin/env python3
"""Bug 11.6: a publisher that was paused while members joined confirms on its old roster, and loses the order.

In a signed venue of four, node 1 is paused while three members join, one at a time. It resumes in a partition
with nodes 2 and 3, and is given an order. It then gets a new disk on the other side, and the cut heals.
CONTROL=1 does not pause it. CUT=1 cuts it off instead. With SWAP=1 only one member joins, and node 3 is
removed but keeps running.

Not in CI: its set-up has not had 20 runs.
"""

import os
import shutil
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    kill,
    need,
    new_id,
    pause,
    ready,
    replay,
    resume,
    say,
    standing,
    start,
    until,
    wipe,
)

IS_CUT, IS_SWAP = (os.environ.get(it) == "1" for it in ("CUT", "SWAP"))


def enact(*words):
    ec("venue", "propose", *words)
    ec("venue", "sign", "--provider-asked", "--accept-late")
    ec("venue", "submit")


joiners = [5] if IS_SWAP else [5, 6, 7]
everyone = [1, 2, 4, 5] if IS_SWAP else range(1, 8)
ec("venue", "new", "case")
for n in range(1, 5):
    admit(n)
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
enact("founding")
config = Path("1.toml").read_text()
shutil.copy("venue.toml", "own.toml"), Path("1.toml").write_text(config.replace("venue.toml", "own.toml"))
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1), "a confirmed order")
trader = Link(1)
trader.drain()
if not CONTROL:
    block(apart([1], range(2, 8))) if IS_CUT else pause(1)
for n in joiners:
    enact("add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    Path(f"{n}.toml").write_text(
        config.replace("1.key", f"{n}.key").replace("data1", f"data{n}").replace("1.sock", f"{n}.sock")
    )
    start(n)
    need(ready(n) and standing(replay(n, 1)), f"node {n} joins and catches up")
    time.sleep(3)
if IS_SWAP:
    enact("remove", "n3"), time.sleep(6)
block(apart([1, 2, 3], [4, 5, 6, 7]))
resume(1)
id_, answer, deadline = new_id(), None, time.time() + 4
while not answer and time.time() < deadline:
    trader.send(id_, b"victim")
    answer = trader.wait(lambda it: it[:2] == ("confirmed", id_), 0.02)
if not answer:
    end(False, "node 1 confirms nothing with a third of its witnesses")
say("node 1 confirms the order with a third of its witnesses")
kill(1), wipe(1), shutil.copy("venue.toml", "own.toml")
block(apart([2, 3], [1, 4, 5, 6, 7])), start(1)
need(ready(1) and confirm(1, b"later"), "node 1 starts on a new disk")
block()
need(until(lambda: all(b"later" in standing(replay(n, 1)) for n in everyone), 20), "the venue heals")
lacking = [n for n in everyone if b"victim" not in standing(replay(n, 1))]
end(True, f"the confirmed order does not stand at nodes {lacking}")

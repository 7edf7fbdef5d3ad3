#!/usr/bin/env python3
"""Bug 11.7: a running node that returns from a long cut gives a hole up before it has the venue's roster.

In a signed venue of seven with logs of 1 MiB, nodes 6 and 7 are cut off. Node 8 joins with a log of 1 GiB,
node 1 trades until the small logs wrap, and the cut heals. CONTROL=1 has node 8 join before the cut.

Not in CI: its set-up has not had 20 runs.
"""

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
    need,
    new_id,
    ready,
    replay,
    say,
    standing,
    start,
    until,
)


def gaps(n):
    return [it for it in replay(n, 1) if it[0] == "gap"]


def enact(*words):
    ec("venue", "propose", *words)
    ec("venue", "sign", "--provider-asked", "--accept-late")
    ec("venue", "submit")


founders, away = range(1, 8), (6, 7)
ec("venue", "new", "case")
for n in founders:
    admit(n, mib=1)
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
enact("founding")
shutil.copy("venue.toml", "own.toml")
for n in away:
    Path(f"{n}.toml").write_text(Path(f"{n}.toml").read_text().replace("venue.toml", "own.toml"))
start(*founders)
need(ready(*founders) and confirm(1), "a confirmed order")
CONTROL or block(apart(away, range(1, 9)))
enact("add", "n8", "127.0.1.8:7400", ec("keygen", "8.key"))
config = Path("1.toml").read_text().replace("retention_mib = 1", "retention_mib = 1024")
for own in ("1.key", "data1", "1.sock"):
    config = config.replace(own, own.replace("1", "8"))
Path("8.toml").write_text(config), start(8)
need(ready(8), "node 8 joins")
time.sleep(3)
block(apart(away, range(1, 9)))
trader = Link(1)
for _ in range(3000):
    trader.send(new_id(), bytes(1000))
    trader.read(0.001)
need(confirm(1), "the orders are confirmed")
need(until(lambda: time.sleep(2) or all(map(gaps, range(1, 6))), 120), "the logs wrap")
time.sleep(8)
need(not gaps(8), "node 8 holds every order")
block()
need(ready(*away), "the two catch up")
time.sleep(5)
say("nodes 6, 7 and 8 have", [len(standing(replay(n, 1))) for n in (6, 7, 8)], "orders")
end(any(map(gaps, away)), f"nodes 6 and 7 tell {[gaps(n) for n in away]}")

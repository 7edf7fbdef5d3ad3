#!/usr/bin/env python3
"""Bug 110.3: a restart must not bring back a lead that the clerk had dropped.

One clerk of two starts with a clock that is a day fast, which is set right after 2 s. It restarts 6 s later,
as the other's clock becomes an hour fast for 6 s. With CONTROL=1 it restarts 16 s later.

Not in CI: it has not had its 20 runs.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "record"))
from rig import Link, ec, host, kill, leave, need, new_id, ready, say, start, until  # noqa: E402

ALL = [1, 2]


def seconds_ahead():
    need(ready(*ALL, limit=60), "a start")
    link, seen = Link(1, "now"), {}
    link.send(new_id(), b"order")

    def is_confirmed():
        seen.update((it[0], it) for it in link.read(0.1))
        return {"order", "confirmed"} <= seen.keys()

    need(until(is_confirmed, 20), "a confirmation")
    return seen["order"][5] / 1e9 - time.time()


ec("venue", "new", "case")
for n in ALL:
    ec("venue", "add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    files = "--key-file", f"{n}.key", "--data-dir", f"data{n}", "--listen", f"unix:/run/w/{n}.sock"
    ec("config", f"{n}.toml", *files)
[start(n, **host(n)) for n in ALL]
need(abs(seconds_ahead()) < 30, "a right time at first")
kill(2), start(2, **host(2, clock=86400)), time.sleep(2), host(2, clock=0)
time.sleep(16 if os.environ.get("CONTROL") == "1" else 6), need(abs(seconds_ahead()) < 30, "a right time")
host(1, clock=3600), kill(2), start(2, **host(2)), time.sleep(6), host(1, clock=0), time.sleep(8)
say(f"every clock is right, and a confirmed order's instant is {(ahead := seconds_ahead()):.1f} s ahead")
leave(int(ahead > 30))

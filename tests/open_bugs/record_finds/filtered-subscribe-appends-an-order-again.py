#!/usr/bin/env python3
"""Bug 187.8: `subscribe --prefix --output` steps back at an abandonment, and appends later orders again.

A writer's unwanted order has a copy at each of two nodes, and both lose their disks in turn. Between the two
losses, the first node publishes a wanted order each second for two minutes. The command is then stopped with
SIGTERM and started again. With CONTROL=1 it has no prefix.

Not in CI: it has not had 20 runs.
"""

import json
import subprocess
import time
from pathlib import Path

from desk import open_venue, tcp
from rig import BINARY, CONTROL, apart, block, confirm, end, kill, need, ready, say, start, wipe

ORDERS, PIPE = 120, subprocess.PIPE


def subscribe():
    words = "subscribe", "--api", f"{tcp(3)},{tcp(4)}", "--cursor", "place.json", "--output", "shown.jsonl"
    return subprocess.Popen([BINARY, *words, *([] if CONTROL else ["--prefix", "BTC "])])


def renew(n):
    wipe(n), start(n), need(ready(n), "a start with a new disk"), time.sleep(2)


open_venue(7, clerks=(4, 5, 6, 7), firm=(1, 2))
command = subscribe()
words = "publish", "--api", f"{tcp(1)},{tcp(2)}", "--writer", "maker", "--lease", "30"
writer = subprocess.Popen([BINARY, *words], stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0)
writer.stdin.write(b"BTC first\n"), writer.stdout.readline(), time.sleep(1)
block(apart([1, 2, 3], [4, 5, 6, 7]))
writer.stdin.write(b"ETH stranded\n"), time.sleep(0.1), kill(1), time.sleep(0.4)
writer.kill(), kill(2, 3), block()
renew(1)
for number in range(ORDERS):
    need(confirm(1, b"BTC later %d" % number), "an order of the new disk"), time.sleep(1)
renew(2)
command.terminate(), command.wait()
command = subscribe()
time.sleep(4), need(command.poll() is None, "a second run"), command.terminate(), command.wait()
lines = [json.loads(it) for it in Path("shown.jsonl").read_text().splitlines()]
need("superseded" in [it["type"] for it in lines], "two copies of one order")
later = [it for it in lines if it.get("text", "").startswith("BTC later")]
unmarked = sum(not it.get("repeat") for it in later)
say(f"the file has {len(later)} lines for {ORDERS} confirmed orders, and {unmarked} have no `repeat`")
end(len(later) != ORDERS, "it must have each order once")

#!/usr/bin/env python3
"""Bug 19.7: where logs have wrapped, a new disk says `caught_up` and takes orders before it has any history.

In a venue of four with logs of 192 MiB, node 1 trades until they have wrapped. Node 4 then starts on a new
disk. CONTROL=1 has logs that do not wrap. With ROLL=1 every disk is replaced, one at a time, each as soon as
`evencast status` exits with 0 for the one before.

Not in CI: it takes two minutes and a gigabyte of memory, and its set-up has not had 20 runs.
"""

import os
import subprocess
import time

from rig import (
    BINARY,
    CONTROL,
    Link,
    admit,
    confirm,
    ec,
    end,
    kill,
    need,
    new_id,
    ready,
    say,
    start,
    status,
    until,
    wipe,
)


def is_well(n):
    return subprocess.run([BINARY, "status", "--api", f"unix:{n}.sock"], capture_output=True).returncode == 0


def has_wrapped(n):
    try:
        return Link(n, {}).wait(lambda it: it[0] in ("gap", "order"), 10)[0] == "gap"
    except OSError:
        return False


def has_last(n):
    return Link(n, {1: last}).wait(lambda it: it[:2] in (("order", 1), ("live",)), 10)[0] == "order"


def replace_disk(n):
    kill(n), wipe(n), start(n), need(until(lambda: is_well(n), 60), f"node {n} is well")
    has_it = has_last(n)
    say(f"`evencast status` exits with 0 at node {n}, which has the last confirmed order: {has_it}")
    return has_it


everyone = range(1, 5)
ec("venue", "new", "case")
for n in everyone:
    admit(n, mib=1024 if CONTROL else 192)
start(*everyone)
need(ready(*everyone), "the venue starts")
trader = Link(1)
for _ in range(600):
    ids, trader.seen = [new_id() for _ in range(100)], []
    [trader.send(id_, bytes(4000)) for id_ in ids], time.sleep(0.03)
    trader.wait(lambda it, ids=ids: it[0] in ("confirmed", "refused") and it[1] == ids[-1], 10)
need(last := confirm(1, b"last"), "the orders are confirmed")
if not CONTROL:
    need(until(lambda: all(map(has_wrapped, everyone)) or time.sleep(3), 150), "the logs wrap")
    time.sleep(20)
need(until(lambda: all(map(has_last, everyone)), 10), "all have the last order")
if os.environ.get("ROLL"):
    [replace_disk(n) for n in (4, 3, 2)], kill(1), wipe(1), start(1), ready(*everyone, limit=40)
    say({n: status(n)["health"]["refusal"] for n in everyone})
    until(lambda: any(map(has_last, everyone)), 20)
    keeping = [n for n in everyone if has_last(n)]
    end(not keeping, f"the last confirmed order is on the nodes {keeping}")
has_it, began = replace_disk(4), time.time()
say("it confirms an order of its own:", bool(confirm(4, limit=1)))
need(until(lambda: has_last(4), 60), "node 4 catches up")
end(not has_it, f"node 4 had the last confirmed order {time.time() - began:.1f} s after it was well")

#!/usr/bin/env python3
"""Bug 7.6: when just a third of the members cannot keep up, the others refuse orders.

Two of six nodes take 240 ms for each read of their socket. Node 1 is offered 500 orders of 500 bytes a
second. CONTROL=1 adds a seventh member. It needs cc.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import collections
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Link, confirm, end, found, need, new_id, ready, start

SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int recvmmsg(int fd, void *all, unsigned most, int flags, void *wait) {
    int count = syscall(SYS_recvmmsg, fd, all, most, flags, wait);
    if (count > 0 && !access("slow", F_OK)) usleep(240000);
    return count;
}
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "slow.so"], input=SHIM, text=True, check=True)
members = range(1, 8 if CONTROL else 7)
found(len(members))
start(*(n for n in members if n not in (5, 6)))
start(5, 6, LD_PRELOAD="./slow.so")
need(ready(*members) and confirm(1), "a confirmed order")
Path("slow").touch()

trader, began, sent = Link(1), time.time(), 0
while time.time() < began + 15:
    while sent < (time.time() - began) * 500:
        trader.send(new_id(), bytes(500))
        sent += 1
    trader.seen += trader.read(0.002)
refusals = collections.Counter(it[2] for it in trader.drain(1) if it[0] == "refused")
end(
    refusals["overloaded"] > sent / 50,
    f"{refusals['overloaded']} of {sent} orders were refused as overloaded",
)

#!/usr/bin/env python3
"""Bug 7.5: consent that comes while a node's own opening waits breaks its chain for good.

Node 1 accepts an order while it is cut off. It runs briefly on a spare disk, whose opening reaches only
node 2, and then goes back to its first disk. It fetches that opening and asks its witnesses about it. Their
first answers are lost, and the next come while its own opening waits for a slow disk.
CONTROL=1 lets them come a second after the disk has finished. It needs cc.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import (
    CONTROL,
    apart,
    block,
    confirm,
    end,
    found,
    kill,
    need,
    new_id,
    publish,
    ready,
    replay,
    say,
    standing,
    start,
    status,
    until,
)

SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
long pwrite64(int fd, void *bytes, long count, long at) {
    while (!access("slow", F_OK)) usleep(2000);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "slow.so"], input=SHIM, text=True, check=True)
# Only a witness's answer on an opening has this length.
LOSE_STANCES = "ip daddr 127.0.1.1 udp dport 7400 udp length 48 drop"
ALONE, slow = apart([1], [2, 3, 4, 5]), Path("slow")


def open_on_a_slow_disk(pairs=(), more=""):
    block(ALONE + list(pairs))
    start(1, LD_PRELOAD="./slow.so")
    need(until(lambda: status(1)["health"]["refusal"] == "catching_up", 10), "node 1 runs")
    slow.touch()
    block(pairs, more)
    need(until(lambda: status(1)["health"]["refusal"] is None, 30), "node 1 opens")


found(5)
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5) and confirm(1, b"first"), "a confirmed order")
block(ALONE)
need(publish(1, b"second", stage="accepted", id_=(order := new_id()))[0] == "accepted", "an accepted order")
time.sleep(2.5)
kill(1)
os.rename("data1", "first-disk")

open_on_a_slow_disk()
block(apart([1, 2], [3, 4, 5]))
slow.unlink()
need(until(lambda: len([it for it in replay(2, 1) if it[0] == "restart"]) == 2, 5), "node 2 has the opening")
kill(1)
os.rename("data1", "spare-disk")
os.rename("first-disk", "data1")

open_on_a_slow_disk(away := apart([2], [3, 4, 5]), LOSE_STANCES)
if CONTROL:
    slow.unlink()
    time.sleep(1)
block(away)
time.sleep(1.5)
slow.unlink(missing_ok=True)
time.sleep(1)
block()
answer = until(lambda: (it := publish(1, b"second", id_=order)) and it[0] == "confirmed" and it, 20)
say("the retry's answer:", answer, status(1)["health"])
time.sleep(2)
for n in (1, 2, 3):
    say(f"node {n} replays", [it[0] if it[0] != "order" else it[4] for it in replay(n, 1)])
holders = [n for n in range(1, 6) if b"second" in standing(replay(n, 1))]
end(
    not answer or len(holders) < 5,
    f"the order is {'' if answer else 'not '}confirmed, and stands at the nodes {holders}",
)

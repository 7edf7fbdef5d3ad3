#!/usr/bin/env python3
"""Bug 7.7: an opening whose predecessor is lost for good keeps a publisher's true chain from a node.

Node 1 loses three disks in a row. The first leaves an order at node 2. The second leaves an opening at
node 3, which passes over that order. The third builds on the order, and its opening alone reaches node 4.
The fourth builds on node 3's opening, and confirms orders. CONTROL=1 loses the third opening on its way.
It needs cc.
"""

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
    one_way,
    publish,
    ready,
    replay,
    say,
    standing,
    start,
    status,
    until,
    wipe,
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

# Only the pieces of a large batch have this length.
LOSE_THE_STRAY = "ip saddr 127.0.1.1 udp dport 7400 udp length 960-1020 drop"
ALL, slow = range(1, 8), Path("slow")


def alone(*some):
    return apart(some, ALL)


def told(n):
    return [it[0] for it in replay(n, 1)]


def open_on_a_new_slow_disk(pairs, more=""):
    kill(1)
    wipe(1)
    block(alone(1) + pairs)
    start(1, LD_PRELOAD="./slow.so")
    need(until(lambda: status(1)["health"]["refusal"] == "catching_up", 10), "node 1 runs")
    slow.touch()
    block(pairs, more)
    need(until(lambda: status(1)["health"]["refusal"] is None, 30), "node 1 opens")


found(7)
start(*ALL)
need(ready(*ALL) and confirm(1, b"first"), "a confirmed order")
time.sleep(0.5)
block(apart([1, 2], [3, 4, 5, 6, 7]))
need(
    publish(1, bytes(2000), stage="accepted") and until(lambda: told(2).count("order") == 2, 5),
    "node 2 has the stray",
)

open_on_a_new_slow_disk(alone(2))
block(alone(2) + apart([1, 3], [4, 5, 6, 7]))
slow.unlink()
need(until(lambda: told(3).count("restart") == 2, 5), "node 3 has the second disk's opening")

open_on_a_new_slow_disk(alone(3) + apart([2], [4, 5, 6, 7]), LOSE_THE_STRAY)
need(told(1).count("order") == 2, "the third disk builds on the stray")
block(set(alone(1, 2, 3)) - set(one_way([1], [] if CONTROL else [4])))
slow.unlink()
time.sleep(1)

kill(1)
wipe(1)
block(alone(2, 4))
start(1)
need(ready(1) and confirm(1, b"confirmed"), "the fourth disk confirms an order")
block(alone(4))
need(until(lambda: b"confirmed" in standing(replay(2, 1)), 15), "node 2 gives up the stray")
block()
need(confirm(1, b"confirmed later"), "another confirmed order")
has_all = until(lambda: standing(replay(4, 1)) == standing(replay(5, 1)), 20)
say("node 4:", status(4)["health"], told(4))
end(not has_all, f"node 4 has {standing(replay(4, 1))}, and node 5 has {standing(replay(5, 1))}")

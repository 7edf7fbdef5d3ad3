#!/usr/bin/env python3
"""Bug 11.9: a node that restarts just after its chain went back tells a gap for a confirmed order.

Node 1 loses three disks in a row. The first leaves a stray at node 2. The second leaves an opening and an
order at nodes 3 and 5. The third builds on the stray, and its opening alone reaches node 3, which goes back
and is restarted. The fourth builds on the second's order. CONTROL=1 does not restart node 3. It needs cc.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    about,
    apart,
    block,
    confirm,
    end,
    found,
    kill,
    need,
    publish,
    ready,
    replay,
    say,
    standing,
    start,
    status,
    stop,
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
LOSE_THE_STRAY = "ip daddr != 127.0.1.1 udp dport 7400 udp length 960-1020 drop"
ALL, STRAY, slow = range(1, 8), bytes(2000), Path("slow")


def alone(*some):
    return apart(some, ALL)


def holds(n, order):
    return order in standing(replay(n, 1))


def open_on_a_new_slow_disk(pairs, more=""):
    """The opening waits for the disk, so that it can be kept from most peers."""
    kill(1), wipe(1), block(alone(1) + pairs)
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
need(publish(1, STRAY, "accepted") and until(lambda: holds(2, STRAY), 5), "node 2 has the stray")

open_on_a_new_slow_disk(alone(2))
block(alone(2) + apart([1, 3, 5], [4, 6, 7])), slow.unlink()
need(until(lambda: publish(1, b"middle", "accepted")[0] == "accepted", 2), "the second disk takes an order")
need(until(lambda: holds(3, b"middle") and holds(5, b"middle"), 5), "nodes 3 and 5 have it")
subscriber = Link(3, {})

open_on_a_new_slow_disk(alone(3, 5) + apart([2], [4, 6, 7]), LOSE_THE_STRAY)
need(holds(1, STRAY), "the third disk builds on the stray")
block(set(alone(1, 2, 3, 5)) - set(apart([1], [3])), LOSE_THE_STRAY), slow.unlink()
time.sleep(1.2)
kill(1), wipe(1)
block(alone(5) + apart([2], [4, 6, 7]), LOSE_THE_STRAY)
need(subscriber.wait(lambda it: it[0] == "abandoned", 10), "node 3 goes back")

block(alone(2, 3))
restarted = [4, 6, 7] if CONTROL else [3, 4, 6, 7]
stop(*restarted), start(*restarted, 1)
need(ready(1) and confirm(1, b"later") and holds(1, b"middle"), "the fourth disk confirms the second's order")
block()
need(until(lambda: holds(3, b"later"), 20), "node 3 catches up")
time.sleep(2)
told = replay(3, 1)
say("a replay at node 3 tells", [it[0] for it in about(told)])
end(b"middle" not in standing(told), f"node 3 has {standing(told)}, and node 5 has {standing(replay(5, 1))}")

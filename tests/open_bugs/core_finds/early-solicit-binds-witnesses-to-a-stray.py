#!/usr/bin/env python3
"""Bug 11.10: a roster that comes while an opening waits for the disk binds the witnesses to a stray.

In a venue of five, node 1's last order reaches only node 2, which is then cut off. Node 1 starts on a new
disk, which stalls for three seconds as it opens. Meanwhile node 2 returns, and the venue draws a new seed.
CONTROL=1 draws no seed. It needs cc.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import time
from pathlib import Path

from rig import (
    CONTROL,
    apart,
    block,
    confirm,
    ec,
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


def holds(n, order):
    return order in standing(replay(n, 1))


everyone, slow = range(1, 6), Path("slow")
found(5)
start(*everyone)
need(ready(*everyone) and confirm(1, b"first"), "a confirmed order")
time.sleep(0.5)
block(apart([1, 2], [3, 4, 5]))
need(publish(1, b"stray", "accepted") and until(lambda: holds(2, b"stray"), 5), "node 2 has the stray")
kill(1), wipe(1), block(apart([1, 2], everyone))
start(1, LD_PRELOAD="./slow.so")
need(until(lambda: status(1)["health"]["refusal"] == "catching_up", 10), "node 1 runs")
slow.touch(), block(apart([2], everyone))
need(until(lambda: status(1)["health"]["refusal"] is None, 30), "node 1 opens")
block()
CONTROL or ec("venue", "reseed")
time.sleep(3)
need(all(holds(n, b"stray") for n in (3, 4, 5)), "the stray spreads")
slow.unlink()
is_accepted = until(lambda: publish(1, b"accepted", "accepted")[0] == "accepted", 2)
is_confirming = confirm(1, b"later", 15)
say("with every fault over, node 1", "confirms" if is_confirming else f"says {status(1)['health']}")
if not is_confirming:
    stop(1), start(1)
    need(ready(1) and confirm(1, b"restarted"), "node 1 confirms after a restart")
time.sleep(2)
lacking = [n for n in everyone if is_accepted and not holds(n, b"accepted")]
if lacking:
    end(True, f"nodes {lacking} lack an order that was accepted on a disk which was never lost")
end(not is_confirming, "node 1 confirms" if is_confirming else "node 1 had to be restarted")

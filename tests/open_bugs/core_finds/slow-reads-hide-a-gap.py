#!/usr/bin/env python3
"""Bug 7.24: where peers read their logs slowly, a node that must take a gap never catches up.

In a venue of seven the logs wrap, and the nodes restart. Each read of a log then takes 8 ms, and node 7
starts on a new disk. CONTROL=1 keeps 1 GiB, so that the reads are as slow but no gap is needed. It needs cc.

Not in CI: a log keeps its orders for 90 s.
"""

import os
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    admit,
    ec,
    end,
    need,
    new_id,
    ready,
    replay,
    say,
    sh,
    start,
    status,
    stop,
    until,
)

READ_US, PEERS = int(os.environ.get("READ_MS", "8")) * 1000, range(1, 7)
Path("slow.c").write_text(f"""
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *bytes, size_t count, off_t at) {{
    if (!access("/run/w/slow", F_OK)) usleep({READ_US});
    return syscall(SYS_pread64, fd, bytes, count, at);
}}
""")
sh("cc -shared -fPIC -o slow.so slow.c")


def chains():
    return len({it[1] for it in replay(7) if it[0] == "order"})


ec("venue", "new", "case")
for n in (*PEERS, 7):
    admit(n, mib=1024 if CONTROL else 1)
start(*PEERS)
need(ready(*PEERS), "the venue starts")
traders = [Link(n) for n in PEERS]
for _ in range(430):
    for trader in traders:
        trader.send(new_id(), bytes(1000))
        trader.read(0.0005)
time.sleep(1)
need(CONTROL or until(lambda: time.sleep(2) or any(it[0] == "gap" for it in replay(2, 1)), 120), "logs wrap")
time.sleep(4)
stop(*PEERS)
start(*PEERS, LD_PRELOAD="/run/w/slow.so")
need(ready(*PEERS), "the venue starts again")
Path("slow").touch()
say("node 7 starts")
start(7)
time.sleep(1)
is_level = until(lambda: time.sleep(1) or chains() == len(PEERS), 60)
say("node 7:", status(7)["health"], "node 2:", status(2)["health"])
end(not is_level, f"node 7 shows orders of {chains()} of 6 publishers")

#!/usr/bin/env python3
"""Bug 98.2: a start must not pass over unread orders on the word of a mirror that 0.4.0 has left stale.

Node 1 runs this build, and goes back to 0.4.0. It accepts an order that reaches no peer, and is upgraded
again. Its last segment cannot be read for the first 8 s of that start. The control leaves out the first run.

Not in CI: it needs a build of 0.4.0, whose path is in OLD_EVENCAST, and it has not had its 20 runs.
"""

import os
import subprocess
import time
from pathlib import Path

import rig
from rig import CONTROL, apart, block, confirm, end, found, need, publish, ready, shows, start, stop

SHIM = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    struct stat file, bad;
    if (!stat("unreadable", &bad) && !fstat(fd, &file) && file.st_ino == bad.st_ino) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, count, at);
}
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "shim.so"], input=SHIM, text=True, check=True)
NEW, OLD = rig.BINARY, os.environ["OLD_EVENCAST"]


def start_as(binary, **env):
    rig.BINARY = binary
    start(1, **env)


found(4), start(2, 3, 4)
if not CONTROL:
    start_as(NEW), need(ready(1, 2, 3, 4), "a start"), stop(1)
start_as(OLD), need(ready(1) and confirm(1), "a start of 0.4.0")
block(apart([1], [2, 3, 4]))
need(publish(1, b"sole copy", "accepted")[0] == "accepted", "an accepted order")
stop(1), block()
Path("unreadable").symlink_to(max(Path("data1/log").glob("*.log")))
start_as(NEW, LD_PRELOAD="/run/w/shim.so"), time.sleep(8), os.remove("unreadable")
need(ready(1, limit=60) and confirm(1, limit=30), "the upgrade")
is_shown = shows(2, b"sole copy")
end(not is_shown, f"the accepted order {'has reached node 2' if is_shown else 'is lost'}")

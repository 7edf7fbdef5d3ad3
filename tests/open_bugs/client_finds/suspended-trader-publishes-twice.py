#!/usr/bin/env python3
"""Bug 20.12: after its host was suspended, a publisher sends an order long past its timeout, or a second
time.

The answer to an order is lost, and the trader's host sleeps for 165 s, in which the node takes 5,000
other orders. The order must be shown once. With `stale` as a second argument, the order never reached the
node, its timeout is 2 s, and the host sleeps for 6 s. It must then not be shown. A suspension is played
by stopping the process and its monotonic clock. In the control that clock runs on. It needs `cc`.

Not in CI: its set-up has not had 20 runs.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import rig

SHIM = """
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static volatile long *slept_s;
    if (!slept_s) slept_s = mmap(0, 8, PROT_READ, MAP_SHARED, open("slept", O_RDONLY), 0);
    int failed = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_MONOTONIC) t->tv_sec -= *slept_s;
    return failed;
}
"""
STALE = sys.argv[2:] == ["stale"]
SLEEP_S = 6 if STALE else 165
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", "sleep.so", "-"], input=SHIM, text=True, check=True)
Path("slept").write_bytes(bytes(8))
rig.venue(3)
link, env = rig.Link(1), os.environ | {"LD_PRELOAD": os.path.abspath("sleep.so")}
words = ("publish", "--api", rig.api(1) if STALE else link.address, "--timeout", 2 if STALE else 30)
command = rig.spawn(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)
print("first", file=command.stdin, flush=True)
rig.need("confirmed" in command.stdout.readline(), "the first order was not confirmed")
if STALE:
    rig.stop(1)
link.fails_at = b"buy"
print("buy 10 at 99", file=command.stdin, flush=True)
command.stdin.close()
time.sleep(0.5)
command.send_signal(signal.SIGSTOP)
if STALE:
    rig.start(1)
time.sleep(SLEEP_S)
rig.ec("publish", "--api", rig.api(1), input="quote\n" * 5000)
link.cut()
with open("slept", "r+b") as file:
    file.write((0 if rig.CONTROL else SLEEP_S).to_bytes(8, "little"))
command.send_signal(signal.SIGCONT)
outcome = command.stdout.read().strip()
times = sum(it["text"].startswith("buy") for it in rig.orders(1))
rig.end(times > (0 if STALE else 1), f"the order was shown {times} times, and the trader was told: {outcome}")

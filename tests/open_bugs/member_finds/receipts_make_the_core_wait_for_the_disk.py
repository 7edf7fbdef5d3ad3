#!/usr/bin/env python3
"""Bug 186.4: a member must not be able to make an honest node's core thread wait for its disk.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names.

Each read of node 5's log files takes READ_US, which is 1,000 by default, as on a cloud's disk with a log
that is larger than the memory. The false member sends it 300 unsigned receipts a second, for old places in
node 1's chain. Node 5's subscriber should still get node 2's orders on time. CONTROL=1 sends as many
fetches for the same places, which another thread reads.
"""

import os
import random
import struct
import subprocess
import time

from false_frames import meanwhile, send, venue
from rig import CONTROL, Link, confirm, end, frame, need, new_id, ready, say, start, stop

SLOW_READS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    char link[64], path[256] = "";
    sprintf(link, "/proc/self/fd/%d", fd), readlink(link, path, 255);
    if (strstr(path, "/log/") && !access("slow", F_OK)) usleep(READ_US);
    return syscall(SYS_pread64, fd, bytes, count, at);
}
"""


def attack():
    while True:
        after = random.randrange(first, first + 1500)
        fetch = struct.pack("<BHQQIH", 9, 1, after, after + 1, 1, 0)
        receipt = struct.pack("<BHQ32sQHQ96s", 14, 1, after, b"", after, 1, 0, b"")
        send((5, 1, fetch if CONTROL else receipt)), time.sleep(1 / 300)


def delays(seconds):
    """How long after its instant each of node 2's orders reached a subscriber at node 5."""
    reader, link, sent, late, began = Link(5, "now"), Link(2), 0, [], time.time()
    need(reader.wait(lambda it: it[0] == "live", 5), "a subscription")
    while (now := time.time()) < began + seconds + 10 and (now < began + seconds or len(late) < sent):
        if now < began + seconds and sent < (now - began) * 20:
            link.send(new_id(), b"order")
            sent += 1
            link.read(0.0001)
        late += [time.time() - it[5] / 1e9 for it in reader.read(0.002) if it[:2] == ("order", 2)]
    late = sorted(late + [float("inf")] * (sent - len(late)))
    say(f"median {late[sent // 2] * 1e3:.1f} ms, longest {late[-1] * 1e3:.0f} ms")
    return late[sent // 2]


compiler = [
    "cc",
    "-w",
    "-shared",
    "-fPIC",
    f"-DREAD_US={os.environ.get('READ_US', 1000)}",
    "-xc",
    "-",
    "-o",
    "slow.so",
]
subprocess.run(compiler, input=SLOW_READS, text=True, check=True)
venue(), stop(5), start(5, LD_PRELOAD="/run/w/slow.so"), need(ready(5), "node 5")
first, small, large = confirm(1), Link(1), Link(3)
# Node 1's small batches lie among 100 MB of node 3's, so they leave the memory.
for _ in range(2500):
    small.send(new_id(), b"order")
    large.socket.settimeout(10)
    large.socket.sendall(b"".join(frame(2, os.urandom(16) + bytes(4000)) for _ in range(10)))
    small.read(0.002), large.read(0.002), time.sleep(0.004)
time.sleep(4), open("slow", "w").close()
need(delays(3) < 0.01, "a calm venue")
meanwhile(attack)
median = delays(15)
end(median > 0.01, f"half of the orders reached node 5's subscriber over {median * 1e3:.1f} ms late")

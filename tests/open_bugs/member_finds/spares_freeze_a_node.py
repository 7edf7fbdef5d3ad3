#!/usr/bin/env python3
"""Bug 186.1: one member that is no clerk must not stop an honest node, or the tape.

Not in CI: it needs a second build, with false-frames.patch, which the variable FALSE names.

The false member sends each target 5,000 shards of a body of its own whose key never comes, and then 2,000
small spares of that body, which is 6 MB in all. For each spare, the target hashes every shard that it has
of the body. It does that every 5 s. TARGETS names the nodes, which are two clerks of four by default.
CONTROL=1 sends the same datagrams, but the spares name another body.
"""

import os
import struct
import time

from false_frames import confirmations, core_s, meanwhile, send, sized, summary, venue
from rig import CONTROL, end, need, say

TARGETS = [int(it) for it in os.environ.get("TARGETS", "1 2").split()]


def shard(body, size):
    return struct.pack("<HQB", 6, body, 0) + sized(bytes(size))


def spare(body, wait_us):
    """With no group, and one print that fits no shard."""
    return bytes([30, 0]) + struct.pack("<HBQ", wait_us, 1, 1) + b"\1\0\0" + shard(body, 0)


def attack():
    for body in range(0, 8, 2):
        began = time.time()
        for to in TARGETS:
            for _ in range(50):
                send((to, 100, b"\3" + shard(body, 1180))), time.sleep(0.003)
            time.sleep(0.03)
            # The first falls due alone, and the rest while the target is busy with that.
            named = body + CONTROL
            send((to, 1, spare(named, 44_000)), (to, 2000, spare(named, 46_000))), time.sleep(0.05)
        time.sleep(max(0, began + 5 - time.time()))


venue()
before = confirmations(5, 3)
say("before:", summary(before))
need(before[-1] < 2, "a calm venue")
meanwhile(attack)
after = confirmations(5, 20)
say("during:", summary(after))
say("the main threads of nodes 1 to 5 took", [round(core_s(n), 1) for n in range(1, 6)], "s")
end(
    after[-1] > 3,
    f"{sum(it > 3 for it in after)} of {len(after)} orders at node 5 were not confirmed within 3 s",
)

#!/usr/bin/env python3
"""Bug 93.2: after one block that its node could not read, a writer gets no outcome ever again.

Node 4's disk fails its reads for a second. The writer's later orders must be confirmed, or it must end.
CONTROL=1 leaves the disk sound. It needs cc.
"""

import contextlib
import struct
from pathlib import Path

import evencast
from rig import CONTROL, confirm, end, found, need, ready, sh, start, until

SOUND, UNREADABLE = 0, 6  # as shim.c numbers them


def set_disk(state):
    with open("host", "r+b", 0) as file:
        file.write(struct.pack("qq", 0, state))


def hears(timeout_s=2):
    with contextlib.suppress(evencast.EvencastError):
        return writer.publish(b"quote", timeout_s=timeout_s)
    return writer.ended


sh(f"cc -shared -fPIC -O2 '{Path(__file__).parents[2]}/record/shim.c' -o shim.so -ldl")
Path("host").write_bytes(bytes(16)), Path("host.unsynced").mkdir()
found(4), start(1, 2, 3), start(4, LD_PRELOAD="/run/w/shim.so", FAULT_FILE="host")
need(ready(1, 2, 3, 4) and confirm(4), "a first order")
writer = evencast.Writer("maker", "unix:/run/w/4.sock", lease_s=5)
writer.publish(b"first"), CONTROL or set_disk(UNREADABLE)
until(lambda: hears(1) and False, 1), set_disk(SOUND)
need(ready(4) and confirm(4), "an order at node 4")
tape, counted = evencast.Tape("unix:/run/w/1.sock"), 0
heard = until(hears, 10)
need(confirm(4, b"last"), "a last order")
for block in tape:
    counted += sum(it.data == b"quote" and not it.void for it in block.orders)
    if any(it.data == b"last" for it in block.orders):
        break
end(not heard, f"the writer was told: {heard}; the tape counted {counted} of its later orders")

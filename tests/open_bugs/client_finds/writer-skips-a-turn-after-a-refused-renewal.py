#!/usr/bin/env python3
"""Bug 81.13: after a refused renewal, a writer skips a turn for good, and all its later orders are void.

The writer's node dies just after it has sent a renewal. It comes back, and for 2 s reaches only one peer, so
it gets blocks and still refuses orders. The writer sends that renewal again, reads it on the tape, and is
then told that it was refused. The block must come in that round trip, so the script tries up to eight times.
COMMAND=1 uses `evencast publish` instead of Python. CONTROL=1 kills the node after an order, and not a
renewal.
"""

import os
import subprocess
import time

import evencast
from traders import Link, api, rig, taped, venue


def open_writer(name):
    """Returns a function that submits an order."""
    address = Link(1, round_trip_s=0.3).address
    if not os.environ.get("COMMAND"):
        return evencast.Writer(name, address, lease_s=60).submit
    words = [rig.BINARY, "publish", "--api", address, "--writer", name, "--lease=60"]
    process = subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    return lambda order: process.stdin.write(order + b"\n")


def is_turn(order, name):
    return isinstance(getattr(order, "writer", None), evencast.Turn) and order.writer.name == name


venue()
for name in "a" if rig.CONTROL else "abcdefgh":
    with evencast.Subscriber(api(2)) as subscriber:
        submit = open_writer(name)
        next(it for it in subscriber if is_turn(it, name))
        if rig.CONTROL:
            for _ in range(10):
                time.sleep(0.2)
                submit(b"quote")
        rig.kill(1)
    submit(b"cancel all")
    rig.block(rig.apart([1], [2, 3, 4]))
    rig.start(1)
    time.sleep(2.5)
    rig.block(rig.apart([1], [3, 4]))
    time.sleep(2)
    rig.block()
    rig.need(rig.ready(1) and rig.confirm(1), "the node confirms orders again")
    submit(b"sell 5")
    time.sleep(2)
    turns = [(it.writer.turn, it.data, str(it.void or "counts")) for it in taped(2) if is_turn(it, name)]
    rig.say(turns)
    if any(void == "out_of_turn" for *_, void in turns):
        rig.end(True, "the writer has skipped a turn, so none of its later orders counts")
rig.end(False, "the writer's orders are in turn")

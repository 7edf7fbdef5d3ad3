"""A false member asks node 5 for parts of its tape, with notes that are well formed."""

import os
import struct
import time
from pathlib import Path

from false_members import confirmations, summary, venue
from rig import Link, end, need, new_id, nodes, say, status

BLOCKS = 40


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def frame(note):
    return b"\x3e" + struct.pack("<H", len(note)) + note


def ask_batches(ask, first, index, count):
    """The frame of an `AskBatches`, for the batch with that index in each of the blocks in turn."""
    spots = b"".join(struct.pack("<I", index << 8 | it % BLOCKS) for it in range(count))
    return frame(b"\x0a\x02" + varint(ask) + varint(first) + varint(len(spots)) + spots)


def ask_whole(block, offset):
    return frame(b"\0" + varint(block) + varint(offset) + b"\1\0")


def publish():
    link = Link(1)
    while True:
        link.send(new_id(), bytes(4000)), link.read(0.0001), time.sleep(0.02)


def ask(member, frame_of, per_s, times):
    due, number, looked = time.time(), 0, 0
    while True:
        if time.time() > looked + 5:
            looked, first = time.time(), status(1)["tape"]["next"] - BLOCKS - 5
        member.send((5,), frame_of(number := number + 1, first), times=times)
        due = max(due + 1 / per_s, time.time() - 0.05)
        time.sleep(max(0, due - time.time()))


def tape_thread_s():
    """How long node 5's tape thread has run, and how long it has waited for a core."""
    tasks = Path(f"/proc/{nodes[5].pid}/task").glob("*")
    (task,) = (it for it in tasks if (it / "comm").read_text() == "tape\n")
    return [int(it) / 1e9 for it in (task / "schedstat").read_text().split()[:2]]


def judge(frame_of, per_s, times=1):
    (member,) = venue(1)
    os.fork() or publish()
    time.sleep(3)
    before = confirmations(5, 3)
    say("before:", summary(before)), need(before[-1] < 2, "a calm venue")
    os.fork() or ask(member, frame_of, per_s, times)
    earlier, began = tape_thread_s(), time.time()
    after = confirmations(5, 10, patience=5)
    ran, waited = ((a - b) / (time.time() - began) for a, b in zip(tape_thread_s(), earlier, strict=True))
    say(f"the tape thread ran for {ran:.0%} of the time, and waited for a core for {waited:.0%}")
    end(ran + waited > 0.9 and after[len(after) // 2] > 2 * before[len(before) // 2], summary(after))

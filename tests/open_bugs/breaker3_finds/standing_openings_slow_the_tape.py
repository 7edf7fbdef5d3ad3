#!/usr/bin/env python3
"""Bug 194.2: a few members' offers must not slow the tape.

Not in CI: it needs a second build, with member_finds/false-frames.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

Three plain members each offer 2,500 openings that can never attach, once. Each then publishes 460
batches a second, and offers an opening beside each, which loses. CONTROL=1 leaves out the first 2,500.
"""

import os
import time

from false_members import CLERKS, COPY, OFFER, clerk_s, confirmations, summary, venue
from rig import CONTROL, end, say


def offer(member, previous, first):
    """No clerk names an opening that is dated ahead."""
    piece, place = member.sign(previous, first=first, instant_ns=time.time_ns() + 4_500_000_000)
    return OFFER + piece, place


def attack(member):
    head = member.head
    frames, place = offer(member, (head[0], bytes(32)), head[0] + (1 << 40))
    for _ in range(0 if CONTROL else 500):
        for _ in range(5):
            frame, place = offer(member, place, place[0] + 1)
            frames += frame
        member.send(CLERKS, frames), time.sleep(0.006)
        frames = b""
    due = time.time()
    while True:
        frames, due = b"", due + 0.0065
        for _ in range(3):
            piece, head = member.sign(head, count=1)
            frames += COPY + piece + offer(member, head, head[0] + (1 << 30))[0]
        member.send((*CLERKS, 5), frames), time.sleep(max(0, due - time.time()))


for it in venue(3):
    os.fork() or attack(it)
time.sleep(5)
before, began = clerk_s(1), time.time()
times = confirmations(5, 15)
say(f"a clerk's thread took {(clerk_s(1) - before) / (time.time() - began):.0%} of a core")
end(times[len(times) // 2] > 0.4, summary(times))

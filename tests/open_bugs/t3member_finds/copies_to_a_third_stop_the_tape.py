#!/usr/bin/env python3
"""Bug 203.1: one member that is no clerk must not stop the tape.

Not in CI: it needs a second build, with false-member.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

The false member sends MB_S megabytes a second, which is within the permitted rate, to two clerks of four. For
each batch it gives the other two an empty one with the same end, which can never attach and is no proof
against it. They then drop the true batch as a repeat whenever repair brings it. CONTROL=1 leaves those out.
"""

import os
import time
from pathlib import Path

from false_members import COPY, confirmations, summary, venue
from rig import CONTROL, Link, confirm, delay_links, end, need, say, until

HOLDERS, OTHERS = (1, 2), (3, 4)
DELAY = float(os.environ.get("DELAY", 0))
MB_S, SECONDS = float(os.environ.get("MB_S", 12)), int(os.environ.get("FOR", 8))


def publish():
    """It answers no fetch, so it watches node 1, and sends again what that has missed."""
    link, head, sent = Link(1, "now"), member.head, {}
    time.sleep(0.5)
    due = moved = time.time()
    reached = head[0]
    ends = due + SECONDS
    while time.time() < ends:
        for it in link.read(0.0002):
            if it[:2] == ("order", 6):
                reached, moved = it[2] + 1, time.time()
        if time.time() > moved + 0.03 and reached in sent:
            member.send(HOLDERS, *sent[reached])
            moved = time.time()
        while time.time() > due and head[0] < reached + 800:
            first, (pieces, head) = head[0], member.pieces(head, count=8, size=4000)
            sent[first], _ = [COPY + it for it in pieces], sent.pop(first - 1600, None)
            twin, _ = member.sign((head[0] - 1, bytes(32)), first=head[0])
            CONTROL or member.send(OTHERS, COPY + twin)
            member.send(HOLDERS, *sent[first])
            due = max(due + 0.032 / MB_S, time.time() - 0.02)


def megabytes(n):
    return [
        sum(it.stat().st_blocks for it in Path(f"data{n}/{part}").iterdir()) // 2000
        for part in ("log", "tape")
    ]


DELAY and delay_links(lambda a, b: 0 if 6 in (a, b) else DELAY)
(member,) = venue(1)
before = confirmations(5, 3)
say("before:", summary(before)), need(before[-1] < 2, "a calm venue")
os.fork() or (publish(), os._exit(0))
after = confirmations(5, SECONDS, patience=1)
ended = time.time()
is_back = until(lambda: confirm(5, limit=1), int(os.environ.get("WAIT", 60)))
say(
    f"{time.time() - ended:.0f} s after the member fell silent, the tape is",
    "back" if is_back else "still stopped",
)
say("MB in the logs and the tapes:", *(megabytes(n) for n in range(1, 6)))
end(after[-1] > 3, summary(after))

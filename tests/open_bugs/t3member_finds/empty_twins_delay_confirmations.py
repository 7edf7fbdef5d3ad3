#!/usr/bin/env python3
"""Bug 203.3: a member that is never barred must not keep the others fetching whole blocks.

Not in CI: it needs a second build, with false-member.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

Links take 40 ms each way, and node 1 publishes 400 KB a second. Ten times a second the false member gives
the clerks a batch of one order, and node 5 an empty batch with the same end. That is no proof against it.
CONTROL=1 gives node 5 the same batch as the clerks.
"""

import os
import re
import subprocess
import time

from false_members import CLERKS, COPY, confirmations, summary, venue
from rig import CONTROL, Link, block, delay_links, end, new_id, replay, say


def publish():
    link = Link(1)
    while True:
        link.send(new_id(), bytes(4000)), link.read(0.0001), time.sleep(0.009)


def attack():
    head = member.head
    while True:
        twin, _ = member.sign(head, first=head[0] + 1)
        piece, head = member.sign(head, count=1)
        member.send(CLERKS, COPY + piece), member.send((5,), COPY + (piece if CONTROL else twin))
        time.sleep(0.1)


def measure(seconds):
    block(more="iif slow ip daddr 127.0.1.5 udp dport 7400-7499 counter")
    times = confirmations(5, seconds)
    counted = re.search(r"bytes (\d+)", subprocess.getoutput("nft list ruleset"))[1]
    say(summary(times), f"; node 5 was sent {int(counted) / seconds / 1e6:.2f} MB/s")
    return times[len(times) // 2]


delay_links(lambda a, b: float(os.environ.get("DELAY", 0.04)))
(member,) = venue(1)
os.fork() or publish()
time.sleep(2)
calm = measure(5)
os.fork() or attack()
attacked = measure(20)
forks = [it for it in replay(1, 6) if it[0] == "fork"]
say("node 1 has", len(replay(1, 6)), "events of it, and these forks:", set(forks))
end(attacked > 1.5 * calm, f"the median confirmation at node 5 went from {calm:.2f} s to {attacked:.2f} s")

#!/usr/bin/env python3
"""Bug 26.2: members that join together stall at a second hole, if retention moves on while they pass a gap.

In a venue of four, node 1 trades steadily until the logs wrap, confirms a last order and stops. Four members
join at once, while the founders still retire its oldest orders. CONTROL=1 lets them join one at a time.

Not in CI: its set-up has not had 20 runs, and it takes over two minutes.
"""

import contextlib
import os
import time

from rig import (
    CONTROL,
    Link,
    admit,
    confirm,
    ec,
    end,
    is_ready,
    kill,
    need,
    new_id,
    ready,
    replay,
    say,
    start,
    until,
)

RATE, JOINERS = int(os.environ.get("RATE", 20)), range(5, 9)


def history(n):
    """A replay that falls off retention is closed, and is then tried again."""
    for _ in range(10):
        with contextlib.suppress(ConnectionError):
            return replay(n, 1)
    need(False, f"a replay at node {n}")


def has_order(n):
    return any(it[0] == "order" and it[4] == b"confirmed" for it in history(n))


ec("venue", "new", "case"), [admit(n, mib=1) for n in range(1, 5)]
start(1, 2, 3, 4), need(ready(1, 2, 3, 4), "the founders start")
link, since, sent = Link(1), time.time(), 0
while (passed := time.time() - since) < 105:
    while sent < passed * RATE:
        link.send(new_id(), b"9" * 4000)
        sent += 1
    link.read(0.02)
need(confirm(1, b"confirmed"), "node 1 confirms a last order"), time.sleep(0.5), kill(1)
need(history(2)[0][0] == "gap", "the logs have wrapped")

for n in JOINERS:
    admit(n, mib=1)
    CONTROL and (start(n), ready(n))
CONTROL or (start(*JOINERS), time.sleep(5))
until(lambda: all(has_order(n) for n in JOINERS) or time.sleep(2), 50)
need(has_order(2), "node 2 still has the order")
say("messages of node 1, and whether ready:", {n: (len(history(n)), is_ready(n)) for n in [2, *JOINERS]})
lacking = [n for n in JOINERS if not has_order(n)]
end(lacking, f"joiners that lack the confirmed order: {lacking}")

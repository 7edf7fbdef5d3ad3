#!/usr/bin/env python3
"""Bug 26.2: members that join together stall at a second hole, if retention moves on while they pass a gap.

In a venue of four, node 1 trades steadily until the logs wrap, confirms a last order and stops. Four members
join at once, while the founders still retire its oldest orders. CONTROL=1 lets them join one at a time.

Not in CI: its set-up has not had 20 runs, and it takes over two minutes.
"""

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
    shows,
    start,
    until,
)

RATE, JOINERS = int(os.environ.get("RATE", 100)), range(5, 9)
ec("venue", "new", "case"), [admit(n, mib=1) for n in range(1, 5)]
start(1, 2, 3, 4), need(ready(1, 2, 3, 4), "the founders start")
link, since, sent = Link(1), time.time(), 0
while (passed := time.time() - since) < 105:
    while sent < passed * RATE:
        link.send(new_id(), b"9" * 4000)
        sent += 1
    link.read(0.02)
need(confirm(1, b"confirmed"), "node 1 confirms a last order"), time.sleep(0.5), kill(1)
need(replay(2, 1)[0][0] == "gap", "the logs have wrapped")

for n in JOINERS:
    admit(n, mib=1)
    CONTROL and (start(n), ready(n))
CONTROL or start(*JOINERS)
until(lambda: all(shows(n, b"confirmed") for n in JOINERS) or time.sleep(2), 50)
need(shows(2, b"confirmed"), "node 2 still has the order")
say("messages of node 1, and whether ready:", {n: (len(replay(n, 1)), is_ready(n)) for n in [2, *JOINERS]})
lacking = [n for n in JOINERS if not shows(n, b"confirmed")]
end(lacking, f"joiners that lack the confirmed order: {lacking}")

#!/usr/bin/env python3
"""Bug 23.4: where logs have wrapped, members that join together get no order of a publisher that is down.

In a venue of four, node 1 trades until the logs have wrapped, confirms one more order, and stops. Four
members then join, or as many as JOINERS says. With ROLL=1 the founders then replace their disks, each once
the last is ready. CONTROL=1 leaves node 1 up.

Not in CI: it takes two minutes, and its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    admit,
    confirm,
    ec,
    end,
    is_ready,
    kill,
    need,
    ready,
    replay,
    say,
    shows,
    start,
    until,
    wipe,
)

FOUNDERS, JOINERS = [2, 3, 4], range(5, 5 + int(os.environ.get("JOINERS", 4)))


def has_wrapped():
    [confirm(1, b"9" * 4000) for _ in range(25)], time.sleep(4)
    return all(any(it[0] == "gap" for it in replay(n, 1)) for n in FOUNDERS)


ec("venue", "new", "case"), [admit(n, mib=1) for n in (1, *FOUNDERS)], start(1, *FOUNDERS)
need(ready(1, *FOUNDERS) and until(has_wrapped, 220), "the logs wrap")
need(confirm(1, b"confirmed"), "node 1 confirms an order"), time.sleep(0.5)
CONTROL or kill(1)
[admit(n) for n in JOINERS], start(*JOINERS)
until(lambda: time.sleep(2) or all(is_ready(n) and shows(n, b"confirmed") for n in JOINERS), 25)
need(all(shows(n, b"confirmed") for n in FOUNDERS), "the founders still have it")
say("joiners that say caught_up:", [n for n in JOINERS if is_ready(n)])
lacking = [n for n in JOINERS if not shows(n, b"confirmed")]
if os.environ.get("ROLL"):
    for n in FOUNDERS:
        kill(n), wipe(n), start(n), need(ready(n), "a new disk is ready"), time.sleep(5)
        need(is_ready(n), "it stays so")
    say("events of node 1 at each node:", {n: len(replay(n, 1)) for n in [*FOUNDERS, *JOINERS]})
end(lacking, f"joiners that lack the confirmed order: {lacking}")

#!/usr/bin/env python3
"""Bug 23.1: the remedy for orders that joiners cannot prove withdraws them, if the publisher's disk is new.

In a venue of four with no signers, node 1 confirms an order and stops. Seven members are listed, its key is
revoked, and the seven start. They do not say `caught_up`. As docs/guarantees.md advises, node 1 starts under
its new key, on a new disk. CONTROL=1 keeps its disk.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    admit,
    confirm,
    ec,
    end,
    found,
    is_ready,
    kill,
    need,
    ready,
    say,
    shows,
    start,
    until,
    wipe,
)

FOUNDERS, JOINERS = [2, 3, 4], range(5, 12)
found(4), start(1, *FOUNDERS)
need(ready(1, *FOUNDERS) and confirm(1, b"confirmed"), "node 1 confirms an order")
need(until(lambda: all(shows(n, b"confirmed") for n in FOUNDERS), 10), "the founders have it")
kill(1), [admit(n) for n in JOINERS]
ec("venue", "revoke", "n1", ec("keygen", "new.key")), os.rename("new.key", "1.key"), time.sleep(2)
start(*JOINERS), time.sleep(6)
say("joiners that are ready:", [n for n in JOINERS if is_ready(n)])

CONTROL or wipe(1)
start(1), say("node 1 is ready:", ready(1, limit=20)), time.sleep(5)
lost = [n for n in FOUNDERS if not shows(n, b"confirmed")]
end(lost, f"founders that no longer show the confirmed order: {lost}")

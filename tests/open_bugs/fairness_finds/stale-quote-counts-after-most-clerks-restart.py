#!/usr/bin/env python3
"""Bug 86.2: while the venue's time is ahead, a stale quote counts after three clerks of four restart.

All clocks are two minutes fast, and are set right. Node 1 is cut off for 10 s as it takes a quote
that expires in 3 s. Three clerks are down for most of that time.
CONTROL=1 has right clocks from the start.

Not in CI: it has not had its 20 runs.
"""

import threading
import time

from clocks import NODES, RUNNING, run_venue, set_clocks, start
from rig import CONTROL, ask, delay, end

set_clocks(NODES, 0 if CONTROL else 120_000)
run_venue()
set_clocks(NODES, 0)
time.sleep(3)
for n in (3, 4, 5):
    threading.Timer(0.5, RUNNING[n].kill).start()
delay("core", "r1a", -1)
threading.Timer(9, start, ([3, 4, 5],)).start()
threading.Timer(10, delay, ("core", "r1a", 10)).start()
outcome = ask(1, "publish --expires-in 3 --timeout 30 --json quote")
if '"confirmed"' not in outcome and '"expired"' not in outcome:
    end(2, outcome)
end(int('"confirmed"' in outcome), f"a quote of 3 s that nobody read for 10 s ended as {outcome.strip()}")

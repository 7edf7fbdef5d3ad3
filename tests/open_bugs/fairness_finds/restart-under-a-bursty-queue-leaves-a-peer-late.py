#!/usr/bin/env python3
"""Bug 25.3: a node that restarts while its uplink is busy in bursts credits some peers too little.

The venue lists no sites, and nobody lies. For the first 6 s after node 1's restart, the delay of its
router's uplink swings between 0.2 ms and 20. The orders come once that is over. It takes a probe that
misses the queue, so up to four restarts are tried. CONTROL=1 leaves the bursts out,
and NO_RESTART=1 the restarts.

Not in CI: its set-up has not had 20 runs.
"""

import os
import random
import time

import rig
from rig import CONTROL, carry, delay, end, is_fair, lead, link, run_venue, sh, world

rig.link = lambda a, b, net, ms=None: link(a, b, net, 0.2 if b == "r1d" else ms)
world(1, 25, 40, 30)
carry()
run_venue(4, listed=False)
time.sleep(10)
seen = []
for _ in range(4):
    if not os.environ.get("NO_RESTART"):
        sh('kill $(ip netns pids h1); while [ -n "$(ip netns pids h1)" ]; do sleep 0.1; done')
        sh("$E node --config 1.toml >/dev/null 2>&1 &", "h1")
    for _ in range(40):
        delay("r1c", "r1d", 0.2 if CONTROL else random.choice([0.2, 20]))
        time.sleep(0.15)
    delay("r1c", "r1d", 0.2)
    time.sleep(10)
    leads = [0, lead(3), lead(4)]
    if None in leads:
        end(2, "node 1 takes no orders")
    seen.append((round(max(leads) - min(leads), 1), is_fair()))
    if seen[-1][0] > 8:
        break
end(int(seen[-1][0] > 8), f"ms by which the peers read apart, and whether node 1 said `fair`: {seen}")

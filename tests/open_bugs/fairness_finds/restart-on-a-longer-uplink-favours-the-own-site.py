#!/usr/bin/env python3
"""Bug 25.1: after a restart on a longer uplink, a publisher's own subscribers read first under `fair`.

The venue lists no sites, and nobody lies. While node 1 is stopped, its router's uplink grows from 0.2 ms
to 15, with the same router at its end. CONTROL=1 leaves the uplink as it was.

Not in CI: its set-up has not had 20 runs.
"""

import time

import rig
from rig import CONTROL, carry, delay, end, is_fair, lead, link, run_venue, sh, world

rig.link = lambda a, b, net, ms=None: link(a, b, net, 0.2 if b == "r1d" else ms)
world(1, 10, 40, 25)
carry()
run_venue(4, listed=False)
time.sleep(15)
sh('p=$(ip netns pids h1); kill $p; while [ -n "$(ip netns pids h1)" ]; do sleep 0.1; done')
if not CONTROL:
    delay("r1c", "r1d", 15)
sh("$E node --config 1.toml >/dev/null 2>&1 &", "h1")
time.sleep(25)
rounds = [(lead(other=1), is_fair()) for _ in range(5)]
if all(ms is None for ms, _ in rounds):
    end(2, "node 1 takes no orders")
wrong = sum(ms is not None and ms > 10 and fair for ms, fair in rounds)
end(int(wrong >= 3), f"node 1's own lead in ms, and whether it said `fair`: {rounds}")

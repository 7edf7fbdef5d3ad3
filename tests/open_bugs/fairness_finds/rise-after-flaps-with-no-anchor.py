#!/usr/bin/env python3
"""Bug 35.6: after flaps, a rise to a listed site with no anchor leaves its member late under `fair`.

The way to node 3 takes 70, 20, 70 and 20 ms for 2.5 s each, and then stays at 50. It does not show every
time, so up to four rounds are tried. CONTROL=1 leaves the flaps out.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, carry, delay, end, is_fair, lead, run_venue, world

world(1, 10, 20, 30)
carry()
run_venue(4)
for _ in range(4):
    for ms in (70, 20, 70, 20):
        delay("core", "r3a", 20 if CONTROL else ms)
        time.sleep(2.5)
    delay("core", "r3a", 50)
    time.sleep(10)
    rounds = [(lead(), is_fair()) for _ in range(3)]
    if all(ms is not None and ms < -10 and fair for ms, fair in rounds):
        end(1, f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")
    delay("core", "r3a", 20)
    time.sleep(20)
end(0, "node 3 was on time, or node 1 did not say `fair`, after each of four rises")

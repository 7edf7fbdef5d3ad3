#!/usr/bin/env python3
"""Bug 10.8: a listed sender's router moves to a longer uplink, and its near peers then read early.

Every router and host answers. The new uplink is 40 ms long, and the sender's own anchor still answers, by way
of the core. CONTROL=1 cuts the old uplink from the core too, so that the anchor is silent.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import time

from rig import CONTROL, CUT, ask, carry, delay, end, lead, run_venue, spare_uplink, take_spare_uplink, world

world(10, 2, 60, 30)
spare_uplink(40)
carry()
run_venue(4, anchors=True)
take_spare_uplink()
if CONTROL:
    delay("core", "r1a", CUT)
time.sleep(30)
leads = [lead() for _ in range(5)]
wrong = sum(ms is not None and abs(ms) > 10 for ms in leads)
end(int(wrong >= 3), f"node 3's lead over node 2 in ms: {leads}\n{ask(1, 'peers')}")

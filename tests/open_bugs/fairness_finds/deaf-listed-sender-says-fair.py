#!/usr/bin/env python3
"""Bug 10.1: in a listed venue, a sender that hears no probe's answer goes on saying `fair`.

Node 1's firewall begins to drop ICMP. Later the route to node 3 shortens from 60 ms to 5.
CONTROL=1 drops nothing.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import time

from rig import CONTROL, carry, delay, firewall, judge, run_venue, world

world(1, 2, 60, 30)
carry()
run_venue(4)
if not CONTROL:
    firewall("h1", "ip protocol icmp drop")
time.sleep(15)
delay("core", "r3a", 5)
judge(15)

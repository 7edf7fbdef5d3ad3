#!/usr/bin/env python3
"""Bug 18.3: when a listed site's routers stop making ICMP, it loses its credit and is then called on time.

No route changes. Node 3's gateway answers nothing that is sent to its own address, and its host answers
pings from 61 ms away. The routers of its town then stop making ICMP. CONTROL=1 spares the first of them.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, carry, firewall, judge, run_venue, world

world(1, 2, 60, 30)
carry()
firewall("r3d", "drop")
run_venue(4)
for router in "bcd" if CONTROL else "abcd":
    firewall(f"r3{router}", "ip protocol icmp drop", hook="output")
judge(170)

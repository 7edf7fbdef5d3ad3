#!/usr/bin/env python3
"""Bug 10.5: after a routing loop has ended, a listed peer is late by its whole distance and called on time.

Node 3's gateway answers nothing that is sent to its own address. For 20 s its subnet's packets loop between
the core and another site's first router. CONTROL=1 drops them at the core for as long instead.

Not in CI: it times real daemons, so it needs cores to spare.
"""

import time

from rig import CONTROL, carry, firewall, judge, run_venue, sh, world

world(1, 2, 60, 30)
carry()
firewall("r3d", "drop")
run_venue(4)
sh("ip route add 20.24.0.0/24 via 20.36.0.1", "r4a")
sh("ip route add blackhole 20.24.0.0/24" if CONTROL else "ip route add 20.24.0.0/24 via 20.36.0.2", "core")
time.sleep(20)
sh("ip route del 20.24.0.0/24", "core")
judge(10)

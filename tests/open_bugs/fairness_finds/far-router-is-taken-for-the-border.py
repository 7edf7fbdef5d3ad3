#!/usr/bin/env python3
"""Bug 10.6: one route loses two hops, and an unlisted sender then sets most of its peers back by 60 ms.

Every router and host answers, and the venue lists no sites. Node 2 is 2 ms from the core, node 3 is 80 and
node 4 is 60. The route to node 4 shortens. CONTROL=1 makes its new way only one router shorter.

Not in CI: it times real daemons, so it needs cores to spare.
"""

from rig import CONTROL, box, carry, judge, link, run_venue, sh, world

world(1, 2, 80, 60)
box("spare")
last = "r4c" if CONTROL else "r4d"
link("core", "spare", "20.200.0", 20)
link("spare", last, "20.200.4")
sh("ip route add default via 20.200.0.1; ip route add 20.32.0.0/24 via 20.200.4.2", "spare")
sh("ip route add 20.200.0.0/16 via 20.200.0.2", "core")
carry()
run_venue(4, listed=False)
sh("ip route add 20.32.0.0/24 via 20.200.0.2", "core")
sh("ip route replace default via 20.200.4.1", last)
judge(25)

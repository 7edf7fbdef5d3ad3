#!/usr/bin/env python3
"""Bug 35.2: a host with a rule for the node's port leaves a peer on a slow ECMP branch.

Nobody lies. The rule picks another address of the same router. Three of the four branches to node 3 are
15 ms longer than the other, and the node's own port is put on one of those. CONTROL=1 has no rule.

Not in CI: its control fails on a very busy machine.
"""

import time

import rig
from rig import CONTROL, box, carry, end, is_fair, lead, link, run_venue, sh, world

world(1, 25, 20, 30)
for n in (1, 2, 3):
    box(f"e{n}")
    link("core", f"e{n}", f"20.28.10{n}", 35)
    link(f"e{n}", "r3b", f"20.28.11{n}")
    sh(f"ip route add default via 20.28.10{n}.1; ip route add 20.24.0.0/13 via 20.28.11{n}.2", f"e{n}")
sh("echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy", "core")
OWN_FLOW = "ip route get 20.24.0.2 from 20.8.0.2 iif to-r1a ipproto udp sport 7400 dport 7400"
for order in ((101, 102, 0, 103), (101, 0, 102, 103)):
    sh("ip route replace 20.24.0.0/13" + "".join(f" nexthop via 20.28.{it}.2" for it in order), "core")
    if "via 20.28.0.2" not in sh(OWN_FLOW, "core"):
        break
if not CONTROL:
    sh("ip addr add 20.8.0.254/24 dev to-h1", "r1d")
    sh("ip route add default via 20.8.0.254 table 52; ip route add 20.8.0.0/24 dev to-r1d table 52", "h1")
    sh("ip rule add ipproto udp sport 7400 table 52", "h1")
carry()
# The start waits for neither an even reading nor `fair`, since a fix may give either up.
rig.lead, rig.is_fair = lambda: 0, lambda: True
run_venue(4)
time.sleep(60)
rounds = [(lead(), is_fair()) for _ in range(12)]
wrong = sum(ms is not None and abs(ms) > 8 for ms, _ in rounds)
end(int(wrong >= 3), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

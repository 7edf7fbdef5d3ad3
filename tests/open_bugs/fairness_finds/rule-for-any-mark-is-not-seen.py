#!/usr/bin/env python3
"""Bug 25.2: a host whose rule takes every marked packet to another uplink says `fair`.

Node 1's firewall marks its datagrams for node 3, and `not fwmark 0/0xff` sends them by an uplink that is
15 ms longer. CONTROL=1 writes the same rule as `fwmark 1`, and the node then says `degraded`.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, carry, judge, link, run_venue, sh, world

world(1, 10, 20)
link("core", "h1", "20.200.0", 16)
carry()
run_venue(3)
rule = "fwmark 1" if CONTROL else "not fwmark 0/0xff"
sh(f"ip route add default via 20.200.0.1 table 52; ip rule add {rule} table 52", "h1")
chain = "add chain ip rig out { type route hook output priority -150; }"
mark = "add rule ip rig out ip daddr 20.24.0.2 udp dport 7400 meta mark set 1"
sh(f"nft 'add table ip rig; {chain}; {mark}'", "h1")
judge(10)

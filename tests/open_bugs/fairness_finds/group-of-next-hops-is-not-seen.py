#!/usr/bin/env python3
"""Bug 31.2: a host whose uplink a group of next hops picks says `fair`, if Linux's compatibility mode is off.

Only the verdict is looked at. CONTROL=1 leaves that mode on, and the node then says `degraded`.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, carry, end, is_fair, run_venue, sh, world

world(1, 10, 20)
carry()
run_venue(3)
sh("ip addr add 20.8.0.3/24 dev to-h1", "r1d")
sh(f"echo {int(bool(CONTROL))} >/proc/sys/net/ipv4/nexthop_compat_mode", "h1")
sh("for n in 1 3; do ip nexthop add id $n via 20.8.0.$n dev to-r1d; done", "h1")
sh("ip nexthop add id 9 group 1/3 && ip route replace default nhid 9", "h1")
time.sleep(3)
fair = is_fair()
end(int(fair), f"with two next hops, node 1 says `fair`: {fair}")

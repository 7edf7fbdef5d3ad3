#!/usr/bin/env python3
"""Bug 25.4: after a cut, a member with no blind address stays late long after its way is back.

The venue lists no sites, routers have Linux's default ICMP limits, and no last router makes ICMP. Node 3's
town is cut off for 45 s, and comes back by the same way. CONTROL=1 leaves the cut out.

It shows in about one run of three.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import CONTROL, CUT, carry, delay, end, firewall, is_fair, lead, run_venue, sh, world

world(1, 10, 40, 25)
carry()
for ns in os.listdir("/run/netns"):
    sh("cd /proc/sys/net/ipv4; echo 1000 >icmp_ratelimit; echo 0 >icmp_errors_use_inbound_ifaddr", ns)
for n in range(1, 5):
    firewall(f"r{n}d", "ip protocol icmp drop", hook="output")
    firewall(f"h{n}", "icmp type echo-request drop")
    firewall(f"h{n}", "udp dport != 7400 drop")
run_venue(4, listed=False)
time.sleep(12)
delay("core", "r3a", 40 if CONTROL else CUT)
time.sleep(45)
delay("core", "r3a", 40)
healed = time.time()
while (ms := lead()) is None or ms < -10:
    if time.time() > healed + 120:
        break
waited = time.time() - healed
end(int(waited > 15), f"node 3 was late for {waited:.0f} s after the cut. Now: {ms} ms, fair: {is_fair()}")

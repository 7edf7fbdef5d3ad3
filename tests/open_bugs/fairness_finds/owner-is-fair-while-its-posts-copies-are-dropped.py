#!/usr/bin/env python3
"""Bug 101.4: an owner says `fair` while its post's copies do not arrive, if small datagrams do.

A filter drops the post's datagrams of over 1,000 bytes. Orders have 2,000.
CONTROL=1 drops the small ones to its peers too.

Not in CI: on a very busy machine the owner is seldom `fair`, so the set-up can fail.
"""

import os
import time

from fleets import CLOCKED, SITES, add_post, flow, found, judge, regions, settle, site, start
from rig import CONTROL, firewall

regions()
for n in (*range(1, 9), 12):
    site(n, "west" if n < 6 else "east")
found(range(1, 9))
add_post(12, owner=1)
CLOCKED.update(SITES if os.environ.get("CLOCKS") else ())
start(*SITES)
flow(range(2, 9), lambda: os.urandom(2000))
settle()
size = 0 if CONTROL else 1000
firewall(
    "a12", f"ip saddr 20.12.0.2 ip daddr != 20.1.0.2 udp dport 7400 meta length gt {size} drop", "forward"
)
time.sleep(15)
judge(peers=(6, 7, 8), seconds=60)

#!/usr/bin/env python3
"""Bug 5.2: after its gateway fails over to a longer uplink, a sender says `fair` while peers read apart.

The standby router's uplink is 10 ms longer. CONTROL=1 makes the two equally long.

Not in CI: it takes three minutes, and the bug shows in about one run of four.
"""

import statistics
import time

from rig import CONTROL, ask, box, end, leads, link, publish, sh, start, venue, wait_for_orders, world

PEERS = range(2, 7)

world(2, 5, 25, 10, 15, 20)
box("switch")
box("standby")
sh("ip link del to-h1", "r1d")
sh("ip link add lan up type bridge", "switch")
for who, last in (("h1", 2), ("r1d", 253), ("standby", 254)):
    sh(f"ip link add eth0 netns {who} type veth peer name {who} netns switch")
    sh(f"ip link set {who} master lan up", "switch")
    sh(f"ip addr add 10.8.0.{last}/24 dev eth0; ip link set eth0 up", who)
link("r1c", "standby", "10.12.16", 0 if CONTROL else 10)
sh("ip route add default via 10.12.16.1", "standby")
sh("ip addr add 10.8.0.1/32 dev eth0", "r1d")
sh("ip route add default via 10.8.0.1", "h1")
venue(*(f"10.{8 * n}.0.2:7400" for n in range(1, 7)))
for n in (1, *PEERS):
    start(n)
wait_for_orders((1, *PEERS))
sh("ip link set eth0 down", "r1d")
time.sleep(3)
sh("ip addr add 10.8.0.1/32 dev eth0", "standby")
sh("ip route replace 10.8.0.0/13 via 10.12.16.2", "r1c")
sh("ip neigh flush all", "h1")
time.sleep(5)
stop, in_a_row, reading = time.time() + 150, 0, 0
while time.time() < stop and in_a_row < 3:
    reading += 1
    publish(1, f"reading {reading}:", 40)
    offsets = [statistics.median(leads(2, n, f"reading {reading}:")) for n in PEERS]
    apart = max(offsets) - min(offsets)
    in_a_row = in_a_row + 1 if apart > 5 and ask(1, "status").returncode == 0 else 0
    time.sleep(1)
end(int(in_a_row == 3), f"the peers last read {apart:.1f} ms apart")

#!/usr/bin/env python3
"""Bug 15.7: a borrower's instant does not wait for its bodies, so in a burst they come after their key.

The borrower's link has 100 Mbit/s, and its setting says so. It gets 100 orders of 1 KB at once, five times.
Four lenders share a post in each of two towns. CONTROL=1 does not borrow.

Not in CI: its set-up has not had 20 runs.
"""

import statistics
import time

import rig
from rig import sh

rig.world(10, 10)
for town, place, host in ((1, 1, "h3"), (2, 1, "p"), (2, 2, "h4"), (1, 2, "h5"), (1, 3, "q")):
    rig.beside(town, place, host)
rig.venue(*(f"10.{net}.0.2:7400" for net in (8, 16, 9, 18, 10)))
sh("for n in 8 9 10 11 16 17 18; do $E venue vouch 10.$n.0.0/24 --last-link-us 0; done")
for host in ("h1", "h2", "h3", "h4", "h5", "p", "q"):
    rig.chrony(host)
sh('for n in 1 2 3 4 5; do mkdir k$n; mv $n.key k$n; sed -i "s#$n.key#k$n/$n.key#" $n.toml; done')
for post, address in (("p", "10.17.0.2:7400"), ("q", "10.11.0.2:7400")):
    sh(f"mkdir {post}; cp venue.toml {post}; cd {post}; $E post init {address} --owner=n{{1,2,3,4}}")
    for n in (1, 2, 3, 4):
        sh(f"$E posts add {post} {address} $($E pubkey {post}/post.key) --config {n}.toml")
        sh(f"$E posts lend --config {n}.toml")
    rig.start_post(post)
if not rig.CONTROL:
    sh("$E posts borrow n1 n2 n3 n4 --config 5.toml")
sh("tc qdisc add dev to-gh5 root tbf rate 100mbit burst 3200 limit 4000000", "h5")
sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 100/' 5.toml")
for n in range(1, 6):
    rig.start(n)
rig.wait_for_orders(range(1, 6))
stop = time.time() + 40
while not rig.CONTROL and [it["state"] for it in rig.status(5)["fleet"]["lenders"]] != ["lends"] * 4:
    if time.time() > stop:
        rig.end(2, "the lenders do not lend: " + rig.ask(5, "posts").stdout)
    rig.publish(5, "warm", 5)
time.sleep(2)
fair = rig.publish_bursts(5, 5, 100)
late = statistics.median(map(abs, rig.leads(3, 2, "order")))
rig.end(int(late > 5), f"two peers read {late:.1f} ms apart; fair after {fair:.0%} of the bursts")

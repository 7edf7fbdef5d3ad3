#!/usr/bin/env python3
"""Bug 15.3: a post whose link is slower than its owner's sends every batch late, while the owner says
`fair`.

The post's link has 10 Mbit/s, and its setting says so. The orders have 4 KB, and use a quarter of that
link. CONTROL=1 has no slow link. STALLS=1 has none either, but stops the post for 30 ms in every 50, as a
starved host does.

Not in CI: its set-up has not had 20 runs.
"""

import os
import signal
import statistics
import threading
import time

import rig


def stall():
    while True:
        post.send_signal(signal.SIGSTOP)
        time.sleep(0.03)
        post.send_signal(signal.SIGCONT)
        time.sleep(0.02)


STALLS = os.environ.get("STALLS")
rig.venue_with_a_post()
if not rig.CONTROL and not STALLS:
    rig.sh("tc qdisc add dev to-gp root tbf rate 10mbit burst 1600 limit 1000000", "p")
    rig.sh("sed -i 's/^link_mbit_s.*/link_mbit_s = 10/' p/post.toml")
post = rig.start_post()
for n in (1, 2, 3, 4):
    rig.start(n)
rig.wait_for_orders((1, 2, 3, 4))
rig.wait_for_the_post()
if STALLS and not rig.CONTROL:
    threading.Thread(target=stall, daemon=True).start()
_, fair = rig.publish_watched(1, "order", 300, 4000, 19)
late = statistics.median(rig.leads(3, 2, "order"))
rig.end(
    int(late > 2 and fair > 0.5),
    f"the post's peer read {late:.1f} ms late, and the owner said fair for {fair:.0%} of the time",
)

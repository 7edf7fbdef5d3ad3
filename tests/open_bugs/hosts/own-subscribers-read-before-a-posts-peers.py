#!/usr/bin/env python3
"""Bug 15.5: where a post serves every peer, the owner's own subscribers read before the first copy has
landed.

Both peers are behind last links of 10 ms that nothing vouches for. CONTROL=1 has no post.

Not in CI: its set-up has not had 20 runs.
"""

import json
import statistics
import subprocess
import threading
import time

import rig


def read():
    words = [rig.BIN, "subscribe", "--json", "--api", "unix:/run/w/1.sock"]
    for line in subprocess.Popen(words, stdout=subprocess.PIPE).stdout:
        own[json.loads(line).get("sequence")] = time.time() * 1e3


rig.world(5, 5)
rig.beside(2, 1, "p")
rig.beside(2, 2, "h3", last_ms=10)
rig.beside(2, 3, "h4", last_ms=10)
rig.venue("10.8.0.2:7400", "10.18.0.2:7400", "10.19.0.2:7400")
rig.sh("for n in 8 17; do $E venue vouch 10.$n.0.0/24 --last-link-us 0; done")
rig.sh("for n in 18 19; do $E venue vouch 10.$n.0.0/24 --gateway 10.$n.0.1; done")
if not rig.CONTROL:
    rig.add_post()
    rig.start_post()
for n, host in ((1, "h1"), (2, "h3"), (3, "h4")):
    rig.start(n, host)
rig.wait_for_orders((1, 2, 3))
if not rig.CONTROL:
    rig.wait_for_the_post()
own = {}
threading.Thread(target=read, daemon=True).start()
time.sleep(1)
_, fair = rig.publish_watched(1, "order", 100, 0, 20)
at_2, at_3 = rig.arrivals(2, "order"), rig.arrivals(3, "order")
ahead = [min(at_2[it], at_3[it]) - own[it] for it in own.keys() & at_2.keys() & at_3.keys()]
if len(ahead) < 90:
    rig.end(2, f"only {len(ahead)} orders came")
ahead = statistics.median(ahead)
rig.end(int(ahead > 2), f"the own subscriber read {ahead:.1f} ms before any peer; fair for {fair:.0%}")

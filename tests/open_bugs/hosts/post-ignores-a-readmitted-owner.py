#!/usr/bin/env python3
"""Bug 15.4: a running post never serves an owner that was removed and admitted again under the same name.

The owner comes back with a new key and a new disk, and the post gets each venue file. CONTROL=1 restarts
the post.

Not in CI: its set-up has not had 20 runs.
"""

import time

import rig

rig.venue_with_a_post()
post, nodes = rig.start_post(), [rig.start(n) for n in (1, 2, 3, 4)]
rig.wait_for_orders((1, 2, 3, 4))
rig.wait_for_the_post()
nodes[0].terminate()
nodes[0].wait()
rig.sh("$E venue remove n1 && cp venue.toml p && sleep 4 && rm -r d1 owner/1.key")
rig.sh("$E venue add n1 10.8.0.2:7400 $($E keygen owner/1.key) && cp venue.toml p")
if rig.CONTROL:
    post.terminate()
    post.wait()
    rig.start_post()
rig.start(1)
rig.wait_for_orders((1,))
time.sleep(15)
standing = rig.status(1)["fleet"]["posts"][0]["standing"]
rig.end(int(standing != "fit"), f"15 s after the owner took orders again, its post is {standing}")

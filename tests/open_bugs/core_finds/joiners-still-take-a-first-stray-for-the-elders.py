#!/usr/bin/env python3
"""Bug 19.5: once joiners are most of the witnesses, they stand by a first stray, and accepted orders go.

In a venue of seven, node 1's first order reaches only nodes 2 and 3. Node 1 starts on a new disk with the
promises of the other four, and accepts an order as it is cut off. The stray spreads, nine members join
in turn, and the cut heals. CONTROL=1 gives the stray to nodes 5 and 6.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
    admit,
    apart,
    block,
    confirm,
    end,
    found,
    kill,
    need,
    publish,
    ready,
    say,
    shows,
    start,
    status,
    stop,
    until,
    wipe,
)

everyone = range(1, 17)
holders, others = ([5, 6], [2, 3, 4, 7]) if CONTROL else ([2, 3], [4, 5, 6, 7])
found(7)
start(*everyone[:7])
need(ready(*everyone[:7]), "the venue starts")
block(apart([1, *holders], others))
need(publish(1, b"stray", "accepted")[0] == "accepted", "the stray is accepted")
need(until(lambda: all(shows(n, b"stray") for n in holders), 5), "two nodes hold the stray")
time.sleep(1)
kill(1), wipe(1), block(apart(holders, everyone)), start(1)
need(ready(1), "node 1 starts on a new disk")
block(apart([1, *holders], everyone))
need(publish(1, b"accepted", "accepted")[0] == "accepted", "an order is accepted on the new disk")
block(apart([1], everyone))
need(until(lambda: all(shows(n, b"stray") for n in others), 15), "the stray spreads")
for n in everyone[7:]:
    admit(n), start(n), need(ready(n), f"member {n} joins and catches up")
time.sleep(4)
block()
if not confirm(1, b"next", 10):
    say("with every fault over, node 1 says", status(1)["health"])
    stop(1), start(1), need(ready(1) and confirm(1, b"next"), "node 1 confirms after a restart")
until(lambda: all(shows(n, b"accepted") for n in everyone), 5)
lacking = [n for n in everyone if not shows(n, b"accepted")]
end(lacking, f"the nodes {lacking} lack the accepted order")

#!/usr/bin/env python3
"""Bug 17.3: while one peer is down, damage to one chain stalls a replay at a later gap in another.

Node 4 loses both copies of an unconfirmed batch, so its chain has a gap at every node. At node 1, a bit then
flips in an order of node 2 from before that gap, and node 3 is stopped. CONTROL=1 leaves node 3 running.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import time

from rig import (
    CONTROL,
    api,
    end,
    flip_bit_in,
    found,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    status,
    stop,
    texts,
    until,
)

found(4, signed=False)
run_all(1, 2, 3, 4)
need(publish(4, "early") and publish(2, "other-1") and publish(2, "other-2"), "orders are confirmed")
time.sleep(1)
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
flip_bit_in(4, "accepted-1", kinds=(1, 2))
run_all(1, 2, 3, 4)
need(until(lambda: publish(4, "later"), 30), "node 4 takes orders again")
need(until(lambda: "later" in texts(replay(1)), 20), "node 1 has taken the gap")
time.sleep(2)
stop(1)
flip_bit_in(1, "other-1")
if not CONTROL:
    stop(3)
start(1)
need(until(lambda: status(1), 20), "node 1 starts")
began = time.time()
until(lambda: {"other-1", "later"} <= set(texts(replay(1))), 20)
took = time.time() - began
end(took < 20, f"the replay was given {took:.0f} s: {status(1).get('health')}")

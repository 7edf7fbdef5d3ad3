#!/usr/bin/env python3
"""Bug 13.7: damage to the batch just before a gap is never mended, though peers hold that batch.

Node 4 loses both copies of an unconfirmed batch, so every node has a gap in its chain. A bit then flips in
the confirmed batch before the gap, at node 1 while it is stopped. NODE=4 flips it at the publisher.
CONTROL=1 flips it one batch earlier.

Not in CI: its set-up has not had 20 runs.
"""

import os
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

NODE = int(os.environ.get("NODE", "1"))
DAMAGED = "confirmed-2" if CONTROL else "confirmed-3"

found(4, signed=False)
run_all(1, 2, 3, 4)
for n in (1, 2, 3):
    need(publish(4, f"confirmed-{n}"), "an order is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
flip_bit_in(4, "accepted-1", kinds=(1, 2))
for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 60), "node 4 takes orders again")
time.sleep(3)
need(DAMAGED in texts(replay(NODE)), "the node holds the order")

stop(NODE)
flip_bit_in(NODE, DAMAGED, kinds=(1, 2))
run_all(NODE)
is_shown = until(lambda: DAMAGED in texts(replay(NODE)), 20)
need(DAMAGED in texts(replay(2)), "node 2 holds the order")
end(is_shown, f"node {NODE} shows {texts(replay(NODE))}, and says {status(NODE)['health']}")

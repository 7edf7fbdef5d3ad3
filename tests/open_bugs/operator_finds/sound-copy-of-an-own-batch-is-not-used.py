#!/usr/bin/env python3
"""Bug 9.27: one flipped bit loses an accepted order, though the log holds a sound copy of it.

Node 4 accepts three orders while its peers are away. A bit flips in the frame of kind 2 of the second, and
its frame of kind 1 is sound. CONTROL=1 flips the bit in the frame of kind 1.

Not in CI: a node asks its peers for 90 s before it gives up.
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
for text in ("confirmed-1", "confirmed-2"):
    need(publish(4, text), f"{text} is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
flip_bit_in(4, "accepted-2", kinds=(1,) if CONTROL else (2,))
began = time.time()
for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 120), f"node 4 takes orders: {status(4)}")
waited = time.time() - began
has_it = until(lambda: "accepted-2" in texts(replay(1)), 5)
end(has_it, f"node 4 took orders after {waited:.0f} s, and node 1 shows {texts(replay(1))}")

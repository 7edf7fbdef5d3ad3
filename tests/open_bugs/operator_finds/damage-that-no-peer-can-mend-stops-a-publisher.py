#!/usr/bin/env python3
"""Bug 9.26: damage that spans a confirmed and an unconfirmed batch stops their publisher for good.

Node 4 accepts three orders while its peers are away. Its last confirmed batch and its first unconfirmed
one, which lie side by side, are then damaged. CONTROL=1 damages only the confirmed one.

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
flip_bit_in(4, "confirmed-2")
if not CONTROL:
    flip_bit_in(4, "accepted-1")
for n in (1, 2, 3, 4):
    start(n)
is_back = until(lambda: publish(4, "later"), 120)
shown = texts(replay(4))
end(
    is_back and "confirmed-2" in shown,
    f"node 4 takes orders: {is_back}; it shows {shown}: {status(4)['health']}",
)

#!/usr/bin/env python3
"""Bug 17.1: a late retry is published twice if its first attempt lies before a gap in the node's own chain.

Node 4 confirms an order under a trader's own id. It then loses both copies of an unconfirmed batch, so its
chain has a gap. After 5,000 more orders, 175 s and a restart, the order is retried.
CONTROL=1 damages nothing.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import time

from rig import CONTROL, api, end, flip_bit_in, found, need, publish, replay, run_all, sh, stop, texts

found(4, signed=False)
run_all(1, 2, 3, 4)
first = sh(f"$E publish --api {api(4)} --id 7f3a 'buy 10'").stdout
need(publish(4, "confirmed"), "another order is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
if not CONTROL:
    flip_bit_in(4, "accepted-1", kinds=(1, 2))
run_all(1, 2, 3, 4)
need(publish(4, "later", 30), "node 4 takes orders again")
sh(f"seq -f other-%g 5000 | $E publish --api {api(4)} --rate 2000")
time.sleep(175)
stop(4)
run_all(4)
need(texts(replay(4)).count("buy 10") == 1, "node 4's log holds the first attempt")
again = sh(f"$E publish --api {api(4)} --retry 7f3a 'buy 10'", check=False).stdout
time.sleep(1)
count = texts(replay(1)).count("buy 10")
end(count == 1, f"first {first!r}, then {again!r}; node 1 shows the order {count} times")

#!/usr/bin/env python3
"""removed_members_end.py path/to/evencast: a lost end of a removed member's chain is a gap (204.3).

The old members die for good while the new ones fetch from them, and the signers remove them. One new member
is down meanwhile, so it has less than the other. Each must then catch up, and tell subscribers of a gap.
With CONTROL=1 the old members die once the new ones have caught up.

It takes three minutes.
"""

import time

from moving import NEW, OLD, ORDERS, await_the_removal, sign_the_removal, submit
from rig import CONTROL, end, is_ready, kill, need, ready, replay, say, standing, start, until

sign_the_removal()
CONTROL and need(ready(*NEW, limit=200), "the new members' logs")
kill(4), time.sleep(5), kill(*OLD), need(until(lambda: submit("--gone"), 60), "the removal"), start(4)
await_the_removal(), ready(*NEW, limit=120)
replays = {n: replay(n, 1) for n in NEW}
say(
    "orders and gaps:",
    {n: (len(standing(it)), sum(event[0] == "gap" for event in it)) for n, it in replays.items()},
)
is_told = {n: len(standing(it)) == ORDERS or it[-1][0] == "gap" for n, it in replays.items()}
stuck = [n for n in NEW if not (is_ready(n) and is_told[n])]
end(stuck, f"the nodes that are still catching up, or tell of no gap: {stuck}")

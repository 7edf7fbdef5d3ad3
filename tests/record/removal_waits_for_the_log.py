#!/usr/bin/env python3
"""removal_waits_for_the_log.py path/to/evencast: a removal waits for the log of the node beside it (204.1).

No fault is played. The signers try again until the removal is accepted, and subscribers must then get all
the confirmed orders. With CONTROL=1 they first wait until the new members have caught up.

It takes three minutes.
"""

from moving import NEW, ORDERS, await_the_removal, orders_on_the_tape, sign_the_removal, submit
from rig import CONTROL, end, need, ready, replay, say, standing, until

sign_the_removal()
CONTROL and need(ready(*NEW, limit=200), "the new members' logs")
need(until(submit, 200), "the removal"), await_the_removal(), ready(*NEW, limit=30)
say("the tape has", orders_on_the_tape())
replays = {n: replay(n, 1) for n in NEW}
say("gaps:", {n: [it for it in replays[n] if it[0] == "gap"] for n in NEW})
counts = {n: len(standing(it)) for n, it in replays.items()}
end(min(counts.values()) < ORDERS, f"of {ORDERS} confirmed orders, a subscriber gets {counts}")

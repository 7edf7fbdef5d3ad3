#!/usr/bin/env python3
"""Bug 204.1: `submit` takes a removal beside a node that has the tape, and is still fetching its log.

No fault is played. The signers try again until the removal is accepted, and subscribers then get only some of
the confirmed orders. With CONTROL=1 they first wait until the new members have caught up.

Not in CI: it takes three minutes.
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

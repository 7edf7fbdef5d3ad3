#!/usr/bin/env python3
"""Bug 9.20: damage to the last batch of a member that has left hides a confirmed order for good.

Member 4 leaves while node 5 alone holds an unconfirmed order of its, so the others note that its chain is
final. One bit then flips in node 2's copy of its last confirmed order. CONTROL=1 flips one in the order
before.
"""

import signal
import time

from rig import (
    CONTROL,
    enact,
    end,
    flip_bit_in,
    found,
    frames,
    hand_out,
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

REST = (1, 2, 3, 6, 7, 8, 9)
ORDERS = ["first-order", "second-order", "last-order"]


def is_final():
    return any(kind == 4 and frame[9] == 4 and frame[-2] for _, _, kind, frame in frames(2))


found(9)
run_all(*range(1, 10))
for text in ORDERS:
    need(publish(4, text), f"{text} is confirmed")
time.sleep(3)
for n in REST:
    stop(n, signal.SIGKILL)
publish(4, "stray", timeout=2)
need("stray" in texts(replay(5)), "node 5 holds the stray order")
stop(4)
stop(5)
enact("remove n4")
sh("cp n1/venue.toml .")
hand_out()
run_all(*REST)
time.sleep(3)
start(5)
need(until(is_final, 40), "node 2 notes that the chain is final")
need(publish(1, "later"), "a later order is confirmed")
time.sleep(3)

stop(2)
flip_bit_in(2, ORDERS[1 if CONTROL else 2])
run_all(2)
has_all = until(lambda: set(ORDERS) <= set(texts(replay(2))), 15)
events = replay(2)
gaps = sum(it["type"] == "gap" for it in events)
end(has_all, f"node 2 shows {texts(events)} with {gaps} gaps, and says {status(2)['health']}")

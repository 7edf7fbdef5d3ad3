#!/usr/bin/env python3
"""Bug 80.7: a subscriber gets a gap over orders that their publisher holds, if that is down for seconds.

In a venue of five, node 5 is cut off while the small logs of nodes 2 to 4 wrap. It returns while node 1, the
publisher, is down for 8 s. CONTROL=1 leaves node 1 running.

Not in CI: it and its control take two minutes each.
"""

import time

from disks import trade
from rig import CONTROL, Link, about, admit, apart, block, confirm, ec, end, need, ready, replay, start, stop

everyone = range(1, 6)
ec("venue", "new", "case"), [admit(n, mib=1024 if n in (1, 5) else 1) for n in everyone]
start(*everyone), need(ready(*everyone, limit=60) and confirm(1), "a confirmed order")
subscriber = Link(5, "now")
need(subscriber.wait(lambda it: it[0] == "live", 10), "a subscriber")
block(apart([5], everyone))
[trade(1, 100) for _ in range(20)]
need(confirm(1, b"last"), "the last order"), subscriber.drain(100)
CONTROL or stop(1)
block(), subscriber.drain(8)
CONTROL or start(1)
need(ready(1, 5, limit=60) and confirm(1, b"end"), "the venue goes on"), time.sleep(1)
need(subscriber.wait(lambda it: it[0] == "order" and it[4] == b"end", 60), "the subscriber goes on")
got, held = (
    sum(it[0] == "order" and len(it[4]) == 1000 for it in some) for some in (subscriber.seen, replay(1))
)
gaps = sum(it[0] == "gap" for it in about(subscriber.seen, 1))
end(got < held, f"the publisher holds {held} orders. The subscriber got {got} of them, and {gaps} gaps")

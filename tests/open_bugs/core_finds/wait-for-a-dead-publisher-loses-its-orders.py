#!/usr/bin/env python3
"""Bug 93.4: while a node waits for a dead publisher, its peers retire the orders that it lacks.

Node 4 is cut off until the small logs have retired node 3's first orders. Node 3 dies, and node 4 returns.
Its subscriber must get nine in ten of node 3's orders that node 2 then holds, which allows for the oldest.
CONTROL=1 leaves node 3 running.

Not in CI: it takes over three minutes.
"""

import time

import evencast
from rig import CONTROL, admit, apart, block, confirm, ec, end, kill, need, ready, replay, start, until


def trade(publisher):
    for order in [publisher.submit(bytes(4000)) for _ in range(8)]:
        try:
            order.confirmed()
        except evencast.Refused:
            continue
    time.sleep(0.5)


ec("venue", "new", "case"), [admit(n, mib=2) for n in (1, 2, 3, 4)]
start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(3), "a first order")
first, third = (evencast.Publisher(f"unix:/run/w/{n}.sock") for n in (1, 3))
subscriber, seen = evencast.Subscriber("unix:/run/w/4.sock"), []
block(apart([4], [1, 2, 3])), need(missed := confirm(3), "an order without node 4")


def has_wrapped():
    trade(first), trade(third)
    return time.time() > wraps_at and all(
        any(it[0] == "gap" and it[3] > missed for it in replay(n, 3)) for n in (1, 2)
    )


def has_passed_last():
    trade(first)
    while event := subscriber.receive(0.05):
        if isinstance(event, evencast.Order) and event.publisher == 3:
            seen.append(event.sequence)
        if isinstance(event, evencast.Gap) and event.publisher == 3 and event.end > last:
            return True
    return last in seen


wraps_at = time.time() + 90
need(until(has_wrapped, 150), "logs that wrap"), need(last := confirm(3), "a last order")
need(confirm(3), "an order after it"), CONTROL or kill(3)
held = {it[2] for it in replay(2, 3) if it[0] == "order"}
block(), need(until(has_passed_last, 150), "news of that order")
missing = len(held - set(seen))
end(missing > len(held) / 10, f"the subscriber missed {missing} of the {len(held)} orders that node 2 held")

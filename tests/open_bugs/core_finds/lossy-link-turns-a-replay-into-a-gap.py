#!/usr/bin/env python3
"""Bug 100.1: if datagrams are lost, a subscriber gets a `gap` over orders that their publisher holds.

The subscriber resumes at node 4, whose small log has wrapped. Node 1 published the orders, keeps them all,
and stays in touch. A fifth of the datagrams are lost, or with SHALLOW=1 only the ends of long bursts into
node 4. CONTROL=1 loses none.

Not in CI: it waits 90 s for a log to wrap, and has not had its 20 runs.
"""

import contextlib
import os
import time

import evencast
from rig import CONTROL, Link, about, admit, block, confirm, ec, end, need, ready, replay, say, start

LOSS = "numgen random mod 100 < 20"
if os.environ.get("SHALLOW"):
    LOSS = "ip daddr 127.0.1.4 limit rate over 5000/second burst 20 packets"


def publish(groups):
    with evencast.Publisher("unix:/run/w/1.sock") as publisher:
        for _ in range(groups):
            for order in [publisher.submit(bytes(4000)) for _ in range(30)]:
                with contextlib.suppress(evencast.Refused):
                    order.confirmed()


def orders(messages):
    return sum(it[0] == "order" for it in messages)


ec("venue", "new", "case"), admit(1), [admit(n, mib=1) for n in (2, 3, 4)]
start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90) and (first := confirm(1)), "a first order")
publish(60), time.sleep(92), publish(10), time.sleep(3)
need((held := orders(replay(1, 1, {1: first}))) > 1000, "confirmed orders")
CONTROL or block(more=f"udp dport 7400 {LOSS} drop")
subscriber = Link(4, {1: first})
need(subscriber.wait(lambda it: it[0] == "live", 60), "the end of the replay")
shown = about(subscriber.seen, 1)
say("the replay has ended"), need(confirm(4, limit=30), "node 4 in touch")
end(
    any(it[0] == "gap" for it in shown),
    f"the subscriber got {orders(shown)} of the {held} orders that node 1 holds",
)

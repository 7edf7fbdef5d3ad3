#!/usr/bin/env python3
"""Bug 11.8: a connected subscriber is never told `abandoned`, once half of its node's peers have new disks.

In a venue of five with logs of 1 MiB, node 1's last order reaches only node 2, which is then cut off. Node 1
gets a new disk and trades until the logs wrap. Nodes 4 and 5 replace their disks in turn, and the cut heals.
CONTROL=1 only restarts those two.

Not in CI: its set-up has not had 20 runs.
"""

from rig import (
    CONTROL,
    Link,
    about,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    kill,
    need,
    new_id,
    publish,
    ready,
    replay,
    start,
    until,
    wipe,
)


def has_wrapped(n):
    subscriber.drain()
    return any(it[0] == "gap" for it in replay(n, 1))


everyone = range(1, 6)
ec("venue", "new", "case")
for n in everyone:
    admit(n, mib=1)
start(*everyone)
need(ready(*everyone) and confirm(1), "a confirmed order")
subscriber = Link(2, {})
block(apart([1, 2], [3, 4, 5]))
publish(1, b"stray", "accepted")
need(subscriber.wait(lambda it: it[0] == "order" and it[4] == b"stray", 5), "node 2 shows the stray")
kill(1), wipe(1), block(apart([2], everyone)), start(1)
need(ready(1), "node 1 starts on a new disk")
trader = Link(1)
for _ in range(3000):
    trader.send(new_id(), bytes(1000))
    trader.read(0.001)
need(confirm(1, b"last"), "the orders are confirmed")
need(until(lambda: all(map(has_wrapped, (1, 3, 4, 5))), 120), "the logs wrap")
subscriber.drain(10)
for n in (4, 5):
    kill(n), CONTROL or wipe(n), start(n)
    need(ready(n) and until(lambda n=n: has_wrapped(n), 20), f"node {n} catches up")
    subscriber.drain(3)
block()
need(subscriber.wait(lambda it: it[0] == "order" and it[4] == b"last", 20), "node 2 catches up")
events = [it[0] for it in about(subscriber.drain(5), 1) if it[0] != "order"]
end("abandoned" not in events, f"node 2's subscriber was shown the stray, and told {events}")

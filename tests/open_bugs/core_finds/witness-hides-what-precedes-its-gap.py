#!/usr/bin/env python3
"""Bug 11.3: a witness that has taken a gap says that all before it is past retention, though it holds it.

In a venue of five, node 2 keeps 1 GiB and the others 1 MiB. Node 1 publishes 1,000 orders, and 3,000 more
while node 2 is stopped. The small logs wrap, and node 2 returns and rightly takes a gap. Node 5 then starts
on a new disk, and should get the first 1,000 from node 2. CONTROL=1 keeps node 2 running.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
    Link,
    admit,
    confirm,
    ec,
    end,
    need,
    new_id,
    ready,
    replay,
    say,
    standing,
    start,
    stop,
    until,
    wipe,
)


def gaps(n):
    return [it for it in replay(n, 1) if it[0] == "gap"]


def early(n):
    return sum(it.startswith(b"early") for it in standing(replay(n, 1)))


def flood(count, word):
    trader = Link(1)
    for _ in range(count):
        trader.send(new_id(), word.ljust(1000))
        trader.read(0.001)
    need(confirm(1), "the orders are confirmed")


ec("venue", "new", "case")
for n in range(1, 6):
    admit(n, mib=1024 if n == 2 else 1)
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5), "the venue starts")
flood(1000, b"early")
time.sleep(1)
CONTROL or stop(2)
flood(3000, b"late")
need(until(lambda: time.sleep(2) or all(map(gaps, (1, 3, 4, 5))), 120), "the logs wrap")
time.sleep(14)
CONTROL or start(2)
need(ready(2) and until(lambda: CONTROL or gaps(2), 10), "node 2 catches up")
need(early(2) > 900, "node 2 holds the early orders")
stop(5), wipe(5), start(5)
need(ready(5), "node 5 starts")
time.sleep(3)
say(f"of the early orders, node 2 replays {early(2)} and node 5 replays {early(5)}")
end(early(5) < early(2), f"node 5 tells {gaps(5)}, and node 2 tells {gaps(2)}")

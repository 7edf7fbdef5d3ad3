#!/usr/bin/env python3
"""Bug 11.5: a subscriber that is away during an appeal keeps the refused orders and misses confirmed ones.

In a venue of five, node 1 confirms an order while node 5 is cut off. It then runs on an empty disk with a
venue file that lists it alone, and node 5 follows that opening. A subscriber at node 5 saves its whole cursor
and leaves. Node 1 stops, the cut heals, node 5 goes back, and the subscriber resumes there.
CONTROL=1 keeps the subscriber connected.

Not in CI: its set-up has not had 20 runs.
"""

import shutil
import time
from pathlib import Path

from rig import (
    CONTROL,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    kill,
    need,
    ready,
    replay,
    standing,
    start,
    stop,
    until,
    wipe,
)

# isort: split
import evencast


def read(subscriber, seconds):
    deadline = time.time() + seconds
    while time.time() < deadline:
        event = subscriber.receive(0.1)
        if isinstance(event, evencast.Order):
            book[event.sequence] = event.data
        elif isinstance(event, evencast.Abandoned):
            [book.pop(it) for it in list(book) if event.start <= it < event.end]


book, everyone = {}, range(1, 6)
ec("venue", "new", "case")
admit(1), shutil.copy("venue.toml", "alone.toml")
for n in everyone[1:]:
    admit(n)
start(*everyone)
need(ready(*everyone), "the venue starts")
block(apart([5], everyone))
need(confirm(1, b"confirmed"), "a confirmed order")
kill(1), wipe(1), block(apart([1, 5], [2, 3, 4]))
config = Path("1.toml").read_text()
Path("1.toml").write_text(config.replace("venue.toml", "alone.toml")), start(1)
need(ready(1) and confirm(1, b"refused"), "node 1 trades alone")
stop(1), Path("1.toml").write_text(config), start(1)
need(until(lambda: standing(replay(5, 1)) == [b"refused"], 15), "node 5 follows the opening")
subscriber = evencast.Subscriber("unix:5.sock", start="beginning")
read(subscriber, 1)
need(list(book.values()) == [b"refused"], "the subscriber follows it too")
if not CONTROL:
    saved = subscriber.save()
    subscriber.close()
kill(1), block()
need(until(lambda: standing(replay(5, 1)) == [b"confirmed"], 15), "node 5 goes back")
if not CONTROL:
    subscriber = evencast.Subscriber("unix:5.sock", start=saved)
read(subscriber, 10)
end(list(book.values()) != [b"confirmed"], f"the subscriber's book holds {list(book.values())}")

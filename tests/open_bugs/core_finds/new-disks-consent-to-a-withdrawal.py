#!/usr/bin/env python3
"""Bug 7.1: witnesses that got a confirmed order by catching up consent to its withdrawal.

Node 1 confirms an order and is then quiet. Nodes 2 and 3 replace their disks, one at a time, and each
catches up. Node 1 then signs an opening that passes over the order, as a dishonest publisher would: it
runs once on an empty disk, with a venue file that lists it alone. CONTROL=1 only restarts nodes 2 and 3.
"""

import shutil
import time
from pathlib import Path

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
    need,
    ready,
    replay,
    say,
    standing,
    start,
    stop,
    wipe,
)

ec("venue", "new", "case")
admit(1)
shutil.copy("venue.toml", "alone.toml")
for n in (2, 3, 4):
    admit(n)
start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(1, b"confirmed"), "a confirmed order")
time.sleep(1)
for n in (2, 3):
    stop(n)
    if not CONTROL:
        wipe(n)
    start(n)
    need(ready(n) and b"confirmed" in standing(replay(n, 1)), f"node {n} has the order")
    time.sleep(3)

subscriber, config = Link(4, {}), Path("1.toml").read_text()
stop(1)
wipe(1)
block(apart([1], [2, 3, 4]))
Path("1.toml").write_text(config.replace("venue.toml", "alone.toml"))
start(1)
need(ready(1) and confirm(1, b"other history"), "node 1 signs another history")
stop(1)
Path("1.toml").write_text(config)
block()
start(1)
need(subscriber.wait(lambda it: it[0] in ("fork", "abandoned"), 20), "node 4 hears of the other history")
subscriber.wait(lambda it: it[0] == "abandoned", 6)
say("node 4's subscriber was told:", [it[0] for it in about(subscriber.seen, 1)])
holders = [n for n in (2, 3, 4) if b"confirmed" in standing(replay(n, 1))]
end(holders != [2, 3, 4], f"the confirmed order stands at the nodes {holders}")

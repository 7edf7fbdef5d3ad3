#!/usr/bin/env python3
"""Bug 81.4: clients stay at a node that a partition has cut off from every clerk.

Seven nodes split into three and four, and the four are the clerks. A client has one endpoint on each side.
The first node still reaches two peers, so publishers and subscribers never try the second.
CONTROL=1 leaves the first node alone on its side.
"""

import time

import evencast
from traders import api, command, outcome, rig, thread, venue

venue(7, "clerks n4 n5 n6 n7")
both, shown = f"{api(1)},{api(4)}", []
publisher, subscriber = evencast.Publisher(both), evencast.Subscriber(both)
thread(lambda: shown.extend(it.data for it in subscriber.orders()))
small = [1] if rig.CONTROL else [1, 2, 3]
rig.block(rig.apart(small, [n for n in range(1, 8) if n not in small]))
time.sleep(8)
rig.need(rig.confirm(5, b"news"), "the large side confirms orders")
answers = [
    outcome(publisher.submit(b"quote", timeout_s=3)),
    command("publish", "--api", both, "--timeout=3", "quote").stdout[33:].strip(),
]
rig.say("node 1:", rig.status(1)["health"])
has_moved = all(it.startswith("confirmed") for it in answers) and b"news" in shown
rig.end(not has_moved, f"Python and the command: {answers}; the subscriber has the news: {b'news' in shown}")

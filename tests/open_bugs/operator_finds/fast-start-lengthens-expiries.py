#!/usr/bin/env python3
"""Bug 116.3: just after a node starts with a fast clock, its traders' orders get expiries as much too long.

Not in CI: it missed the bug in one run of five. With `CONTROL=1` the clock is right.
"""

import subprocess
import time

import rig
from rig import CONTROL, end
from stage import api, open_venue

# isort: split
import evencast

open_venue()
publisher, words = evencast.Publisher(api(1)), ["publish", "--api", api(1), "--expires-in", "0.3"]
command = subprocess.Popen([rig.BINARY, *words], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
publisher.publish(b"first")
rig.kill(1), rig.start(1, **rig.host(1, clock=0 if CONTROL else 20))
rig.need(
    rig.until(lambda: publisher.wait_ready(30) and not rig.status(1)["health"]["refusal"], 30), "a start"
)
rig.block(rig.apart([1], [2, 3, 4]))
for _ in range(20):
    publisher.submit(b"python %d" % time.time_ns(), expires_in_s=0.3)
    command.stdin.write(b"command %d\n" % time.time_ns())
    time.sleep(0.04)
time.sleep(5), rig.block(), rig.need(rig.ready(1), "the end of the cut")
publisher.close(), command.communicate(), rig.ec("publish", "--api", api(1), "last")
stale = 0
with evencast.Tape(api(2), start=0) as tape:
    for order in (it for block in tape for it in block.orders if it.data != b"first"):
        if order.data == b"last":
            break
        client, made_ns = order.data.decode().split()
        instant, age, life = (
            (it - int(made_ns)) / 1e9 for it in (order.instant_ns, order.time_ns, order.expires_ns)
        )
        print(
            f"{client}: instant after {instant:.2f} s, tape after {age:.2f}, expiry {life:.2f}, {order.void}"
        )
        stale += age > 1 and not order.void
end(stale, f"{stale} quotes with an expiry of 0.3 s counted after over 1 s")

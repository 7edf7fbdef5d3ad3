#!/usr/bin/env python3
"""Bug 93.3: a writer hears nothing while its node waits for old blocks from a clerk that is down.

Node 4 is down while the others' small tapes wrap, so its writer's lease lapses. Clerk 3 stops, and node 4
returns and trades. The writer must get an order confirmed, or end. CONTROL=1 leaves clerk 3 running.
"""

import contextlib

import evencast
from rig import CONTROL, Link, admit, confirm, ec, end, kill, need, new_id, ready, start, status, stop, until

ec("venue", "new", "case"), [admit(n, mib=4) for n in (1, 2, 3)], admit(4)
start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(4), "a first order")
writer = evencast.Writer("maker", "unix:/run/w/4.sock", lease_s=3)
writer.publish(b"order"), kill(4)
left_at = status(1)["tape"]["next"]
while any(status(n)["tape"]["first"] <= left_at + 60 for n in (1, 2, 3)):
    link = Link(1)
    [link.send(new_id(), bytes(4000)) for _ in range(30)], need(confirm(1), "an order without node 4")
CONTROL or stop(3)
start(4), need(ready(4) and confirm(4), "an order at node 4")


def hears():
    with contextlib.suppress(evencast.EvencastError):
        return writer.publish(b"order", timeout_s=2)
    return writer.ended


heard = until(hears, 15)
end(not heard, f"the writer was told: {heard}; node 4 awaits {status(4)['tape'].get('awaited')} blocks")

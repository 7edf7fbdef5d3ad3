#!/usr/bin/env python3
"""Bug 93.5: one quote whose block is awaited keeps every later order of its client from being told confirmed.

Node 4 is cut off just after the clerks have had its quote, and their small tapes wrap. Clerk 3 stops, and
node 4 returns and trades. The quote's publisher must too. CONTROL=1 gives the quote no expiry.

Not in CI: the bug showed in 19 runs of 20, but in the other node 4 did not trade in time after its return.
"""

import time

import evencast
from rig import (
    CONTROL,
    Link,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    need,
    new_id,
    one_way,
    ready,
    start,
    status,
    stop,
)

ec("venue", "new", "case"), [admit(n, mib=4) for n in (1, 2, 3)], admit(4)
start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(4), "a first order")
publisher = evencast.Publisher("unix:/run/w/4.sock")
publisher.publish(b"order"), block(one_way([1, 2, 3], [4]))
publisher.submit(b"quote", expires_in_s=None if CONTROL else 5, timeout_s=5).accepted()
time.sleep(0.5), block(apart([4], [1, 2, 3])), time.sleep(6)
left_at = status(1)["tape"]["next"]
while any(status(n)["tape"]["first"] <= left_at + 60 for n in (1, 2, 3)):
    link = Link(1)
    [link.send(new_id(), bytes(4000)) for _ in range(30)], need(confirm(1), "an order without node 4")
stop(3), block(), need(ready(4) and confirm(4), "another client's order at node 4")
try:
    end(False, f"a later order was confirmed as number {publisher.publish(b'order', timeout_s=10)}")
except evencast.OutcomeUnknown:
    end(True, f"a later order ended as unknown; node 4 awaits {status(4)['tape'].get('awaited')} blocks")

#!/usr/bin/env python3
"""Bug 20.5: a retry under a trader's own id has a healthy node refuse the orders behind it as `catching_up`.

An order under the trader's own id never reached the node. The trader retries it, and at once sends a new
order. The link takes 5 ms each way. The new order must not be refused. In the control the retry's id is a
library's.

Not in CI: its set-up has not had 20 runs.
"""

import time

import evencast
import rig

rig.venue(3)
link = rig.Link(1)
link.delay_s = 0.005
publisher = evencast.Publisher(link.address)
publisher.publish(b"first")
refusals = []
for n in range(1, 11):
    id = n << 64 | int(time.time()) << 32 | 0xEC1D_7411 if rig.CONTROL else n
    retry, cancel = publisher.submit(b"quote", retry_of=id), publisher.submit(b"cancel")
    retry.confirmed()
    try:
        cancel.confirmed()
    except evencast.Refused as error:
        refusals.append(error.reason.name)
    rig.need(publisher.health.caught_up and not publisher.health.refusal, "the node is not healthy")
rig.end(refusals, f"of 10 new orders, {len(refusals)} were refused: {set(refusals)}")

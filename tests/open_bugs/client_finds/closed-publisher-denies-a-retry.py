#!/usr/bin/env python3
"""Bug 8.8: a closed Python publisher says `NotSent` of a retry whose first attempt was published.

An order ends as unknown while its publisher closes. Its retry on that publisher must not end as `NotSent`,
which means that the order "was not published, and never will be". The control retries before the publisher
closes.
"""

import evencast
import rig

rig.venue(3)
publisher = evencast.Publisher(rig.api(1))
rig.pause(3)
try:
    publisher.publish(b"quote", timeout_s=0.3)
    rig.need(False, "the order was confirmed without a quorum")
except evencast.OutcomeUnknown as unknown:
    order_id = unknown.id
rig.resume(3)
if not rig.CONTROL:
    publisher.close()
try:
    outcome = publisher.publish(b"quote", retry_of=order_id)
except (evencast.EvencastError, ValueError, RuntimeError) as error:
    outcome = error
rig.until(lambda: rig.orders(2), 5, "the order was not published")
rig.end(isinstance(outcome, evencast.NotSent), f"the order was published, and its retry gives {outcome!r}")

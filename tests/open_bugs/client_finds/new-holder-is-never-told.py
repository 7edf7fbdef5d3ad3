#!/usr/bin/env python3
"""Bug 8.10: a subscriber that changes nodes is never told of a new holder.

Member 1's first order reaches only node 2, where a subscriber sees it. Node 1 crashes, the signers replace
its key, and the new holder signs that batch again for the others. The subscriber takes its whole cursor to
node 3. It must get `key_replaced` before the new holder's order. In the control it stays with node 2.
"""

import time

import evencast
import rig

rig.venue(5, signed=True)
subscriber, publisher = evencast.Subscriber(rig.api(2)), evencast.Publisher(rig.api(1))
rig.part([1, 2], [3, 4, 5])
publisher.submit(b"old holder", timeout_s=0.1)
first = next(subscriber.orders())
rig.nodes[1].kill()
rig.nodes[1].wait()
saved = subscriber.save()
rig.part([2], [1, 3, 4, 5])
rig.amend("revoke", "n1", rig.ec("keygen", "new.key"))
rig.config(1, "new")
time.sleep(2)
rig.start(1)
rig.ready(1)
rig.publish(1, "new holder")
rig.part()
rig.until(lambda: len(rig.orders(2)) == 2, 20, "node 2 did not catch up")
for n in (2, 3):
    told = [it["next"] - first.sequence for it in rig.events(n) if it["type"] == "key_replaced"]
    rig.say(f"a replay at node {n} puts the new holder {told} after the first order")

got = []
for event in evencast.Subscriber(rig.api(2 if rig.CONTROL else 3), start=saved):
    if isinstance(event, evencast.Order):
        rig.need(event.data == b"new holder", event)
        break
    got.append(type(event).__name__)
rig.end("KeyReplaced" not in got, f"before the new holder's order came {got}")

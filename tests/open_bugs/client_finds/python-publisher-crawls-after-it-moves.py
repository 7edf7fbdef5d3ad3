#!/usr/bin/env python3
"""Bug 81.11: a Python publisher that has left many orders at a dead node crawls until they time out.

Its first node hangs with 1,000 quotes, and dies. The publisher moves to the second. From then on each
`submit` waits while the library looks through all those quotes. The script compares the processor time of a
`submit` before and after, which a busy machine hardly changes. CONTROL=1 leaves 5 quotes at the dead node.
"""

import time

import evencast
from traders import api, outcome, rig, venue


def cost_of_a_submit_s():
    began, used = time.time(), time.process_time()
    orders = [publisher.submit(b"order") for _ in range(100)]
    cost_s = (time.process_time() - used) / 100
    rig.say(f"{100 / (time.time() - began):.0f} submits a second, each with {cost_s * 1000:.2f} ms of work")
    rig.need(all(outcome(it) == "confirmed" for it in orders), "the orders are confirmed")
    return cost_s


venue(3, "clerks n2 n3")
publisher = evencast.Publisher([api(1), api(2)], silence_limit_s=30)
before_s = cost_of_a_submit_s()
rig.pause(1)
for _ in range(5 if rig.CONTROL else 1000):
    publisher.submit(b"quote", expires_in_s=0.3)
rig.kill(1)
began = time.time()
publisher.publish(b"at the second node")
rig.say(f"the first order at the second node took {time.time() - began:.1f} s")
factor = cost_of_a_submit_s() / before_s
rig.end(factor > 8, f"a submit takes {factor:.0f} times the work that it took before")

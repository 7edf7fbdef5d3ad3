#!/usr/bin/env python3
"""Bug 20.1: a node that restarts with its clock ahead forgets ids too soon, and publishes a retry again.

A busy node confirms an order, and restarts with a clock that is two minutes ahead. A repeat of the order
must get its first number at once, and so must a retry 75 s after the restart. In the control the clock is
right.

Not in CI: its set-up has not had 20 runs.
"""

import time

import rig

rig.venue(3)
clock, began = rig.Clock(0 if rig.CONTROL else 120), time.time()
first = rig.publish(1, "buy 10 at 99")
rig.ec("publish", "--api", rig.api(1), input="quote\n" * 5000)
rig.stop(1)
rig.start(1, clock.env)
rig.ready(1)
repeat = rig.run("publish", "--api", rig.api(1), "--id", first["id"], "buy 10 at 99")
rig.say("a repeat:", repeat.stdout.strip())
time.sleep(75)
rig.publish(1, "quote")
retry = rig.run("publish", "--api", rig.api(1), "--retry", first["id"], "buy 10 at 99")
age_s = time.time() - began
rig.need(age_s < 90, "the retry was too late")
numbers = [it["sequence"] for it in rig.orders(1) if it["id"] == first["id"]]
is_faulty = repeat.returncode or retry.returncode or len(numbers) != 1
rig.end(
    is_faulty,
    f"the repeat exited with {repeat.returncode}; after a retry at {age_s:.0f} s, the order is at {numbers}",
)

#!/usr/bin/env python3
"""Bug 20.6: a late retry is published twice if the library chose its id while the trader's clock was ahead.

The trader's clock is a minute ahead at the first attempt, and is then put right. The retry comes 165 s
and 5,000 orders later, and must not be published again. In the control the clock is right all along. It
takes three minutes.

Not in CI: its set-up has not had 20 runs.
"""

import json
import time

import rig

rig.venue(3)
clock = rig.Clock(0 if rig.CONTROL else 60)
first = json.loads(rig.ec("publish", "--api", rig.api(1), "--json", "buy 10 at 99", env=clock.env))
time.sleep(165)
rig.ec("publish", "--api", rig.api(1), input="quote\n" * 5000)
retry = rig.run("publish", "--api", rig.api(1), "--retry", first["id"], "buy 10 at 99")
times = sum(it["id"] == first["id"] for it in rig.orders(1))
rig.need(times, "the order was not shown")
rig.end(times > 1, f"the retry exited with {retry.returncode}, and the order was shown {times} times")

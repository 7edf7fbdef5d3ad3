#!/usr/bin/env python3
"""Bug 12.4: a polling Python subscriber with a busy thread is told `on_time` for stale orders after minutes.

The program takes all that has come twice a second, with `receive(0.002)`, while two other threads compute. No
order that is over 50 ms old may be `on_time` in nine minutes. The control has no other threads.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import sys
import time

import evencast
import rig

PRODUCER = "import time\nwhile True: print('quote', flush=True); time.sleep(0.037)"


def compute():
    while True:
        pass


rig.venue(3)
producer = subprocess.Popen([sys.executable, "-c", PRODUCER], stdout=subprocess.PIPE)
rig.spawn("publish", "--api", rig.api(1), stdin=producer.stdout, stdout=subprocess.DEVNULL)
subscriber = evencast.Subscriber(rig.api(2))
for _ in range(2):
    while not isinstance(subscriber.receive(), evencast.Heartbeat):
        pass
began = due = time.time() + 0.25
for _ in range(0 if rig.CONTROL else 2):
    rig.thread(compute)
orders, stale_ms = 0, []
while due < began + 540 and len(stale_ms) < 50:
    due += 0.5
    time.sleep(max(0, due - time.time()))
    # The program's own waits after `receive` must not count.
    asked_ns = time.time_ns()
    while event := subscriber.receive(0.002):
        if isinstance(event, evencast.Order):
            orders, age_ms = orders + 1, (asked_ns - event.instant_ns) / 1e6
            stale_ms += [age_ms] * (event.arrival == "on_time" and age_ms > 50)
rig.need(orders > 1000, "too few orders came")
rig.end(
    stale_ms, f"{len(stale_ms)} stale orders were on_time, the oldest by {max(stale_ms, default=0):.0f} ms"
)

#!/usr/bin/env python3
"""Bug 13.9: a node that gives up an unconfirmed batch often gives up the confirmed ones beside it too.

Damage at node 4 spans three confirmed batches and an unconfirmed one. All nodes then start. It is a race,
so that is tried up to 12 times, from copies of the same logs. CONTROL=1 leaves the unconfirmed batch sound.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import time

from rig import (
    CONTROL,
    api,
    end,
    flip_bit_in,
    found,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    stop,
    texts,
    until,
)

PAD = "x" * 600
CONFIRMED = [f"confirmed-{n}-{PAD}" for n in range(1, 9)]


def lacks(n):
    shown = texts(replay(n))
    return [it.removesuffix(f"-{PAD}") for it in CONFIRMED if it not in shown]


found(4, signed=False)
run_all(1, 2, 3, 4)
sh(f"seq -f confirmed-%g-{PAD} 8 | $E publish --api {api(4)} --rate 10")
time.sleep(3)
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
for text in CONFIRMED[5:] + ([] if CONTROL else ["accepted-1"]):
    flip_bit_in(4, text, kinds=(1, 2))
sh("tar -cf logs.tar n?/data")

for attempt in range(1, 13):
    for n in (1, 2, 3, 4):
        start(n)
    need(until(lambda: publish(4, "later"), 120), "node 4 takes orders again")
    need(not lacks(1), "node 1 holds every confirmed order")
    if not until(lambda: not lacks(4), 10):
        end(False, f"at try {attempt}, node 4 lacks {lacks(4)}")
    for n in (1, 2, 3, 4):
        stop(n)
    sh("rm -r n?/data && tar -xf logs.tar")
end(True, "node 4 got every confirmed order back each time")

#!/usr/bin/env python3
"""Bug 13.8: after a gap of one lost batch, peers give a new disk none of the confirmed orders before it.

Node 4 loses both copies of an unconfirmed batch, so every node has a gap in its chain. Its operator then
replaces the damaged disk, and later node 1 gets a new one too. CONTROL=1 leaves the batch sound.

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

CONFIRMED = {f"confirmed-{n}" for n in (1, 2, 3)}


def lacks(n):
    return sorted(CONFIRMED - set(texts(replay(n))))


found(4, signed=False)
run_all(1, 2, 3, 4)
for text in sorted(CONFIRMED):
    need(publish(4, text), f"{text} is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
if not CONTROL:
    flip_bit_in(4, "accepted-1", kinds=(1, 2))
for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 60), "node 4 takes orders again")
time.sleep(3)

for n in (4, 1):
    stop(n)
    sh(f"rm -r n{n}/data")
    run_all(n)
    until(lambda n=n: not lacks(n), 10)
need(not lacks(2) and not lacks(3), "nodes 2 and 3 hold every confirmed order")
end(not lacks(4) and not lacks(1), f"node 4 lacks {lacks(4)}, and node 1 lacks {lacks(1)}")

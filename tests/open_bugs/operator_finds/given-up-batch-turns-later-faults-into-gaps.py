#!/usr/bin/env python3
"""Bug 13.3: once a node has given up on one batch, a fault in any earlier batch is told as a gap.

Node 4 loses both copies of an unconfirmed batch, and gives it up. While it runs on, a bit flips in an
earlier, confirmed batch, which all of its peers hold. CONTROL=1 leaves the unconfirmed batch sound.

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
    frames,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    status,
    stop,
    texts,
    until,
)

CONFIRMED = {f"confirmed-{n}" for n in range(1, 6)}

found(4, signed=False)
run_all(1, 2, 3, 4)
for text in sorted(CONFIRMED):
    need(publish(4, text), f"{text} is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 3 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)
path, at, _, frame = next(it for it in frames(4) if it[2] == 2 and b"confirmed-4" in it[3])
if not CONTROL:
    flip_bit_in(4, "accepted-2", kinds=(1, 2))
for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 60), "node 4 takes orders again")
need(until(lambda: set(texts(replay(4))) >= CONFIRMED, 10), "node 4 shows every confirmed order")

with open(path, "r+b") as file:
    file.seek(at + frame.index(b"confirmed-4"))
    file.write(b"b")
until(lambda: set(texts(replay(4))) >= CONFIRMED, 15)
missing = sorted(CONFIRMED - set(texts(replay(4))))
need(set(texts(replay(1))) >= CONFIRMED, "node 1 holds every confirmed order")
end(not missing, f"node 4 leaves out {missing}, and says {status(4)['health']}")

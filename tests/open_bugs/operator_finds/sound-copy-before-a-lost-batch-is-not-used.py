#!/usr/bin/env python3
"""Bug 13.2: an accepted order with a sound copy is lost, if damage has taken both copies of the next.

Node 4 accepts four orders while its peers are away. One run of bytes is then zeroed, from the hand-over of
the second order to that of the third. The signed copy of the second is sound. CONTROL=1 zeroes only the
second's hand-over.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import time

from rig import (
    CONTROL,
    api,
    end,
    found,
    frames,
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

found(4, signed=False)
run_all(1, 2, 3, 4)
need(publish(4, "confirmed"), "an order is confirmed")
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
sh(f"seq -f accepted-%g 4 | $E publish --api {api(4)} --rate 10 --wait accepted --fail-fast")
time.sleep(3)
stop(4)

places = {
    (order, kind): (path, at, at + len(frame))
    for path, at, kind, frame in frames(4)
    for order in (2, 3)
    if f"accepted-{order}".encode() in frame
}
(path, begin, _), (_, _, stop_at) = places[2, 2], places[2 if CONTROL else 3, 2]
need(places[2, 1][2] <= begin < places[3, 1][1], "the frames lie in the order of their batches")
data = bytearray(path.read_bytes())
data[begin:stop_at] = bytes(stop_at - begin)
path.write_bytes(data)

for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 60), "node 4 takes orders again")
until(lambda: "later" in texts(replay(1)), 10)
shown = texts(replay(1))
end("accepted-2" in shown, f"node 1 shows {shown}")

#!/usr/bin/env python3
"""Bug 38.3: orders that are confirmed while the tape has stopped never come on it, if the logs wrap.

Node 4 is the only clerk, and is down for 100 s while node 1 confirms 3.5 MB of orders into logs of 1 MiB.
Nobody loses a disk, a key or a seat. The tape is read only at node 2. CONTROL=1 gives the logs 1,024 MiB.

Not in CI: it takes over two minutes, and its set-up has not had 20 runs.
"""

import time
from collections import Counter

from rig import CONTROL, admit, confirm, ec, end, kill, need, new_id, ready, start, status, until

# isort: split
import evencast

confirmed = {}


def burst(n, name, count, size):
    with evencast.Publisher(f"unix:{n}.sock") as publisher:
        for _ in range(count // 100):
            orders = [new_id().encode().ljust(size) for _ in range(100)]
            for data, order in [(it, publisher.submit(it, timeout_s=60)) for it in orders]:
                order.confirmed()
                confirmed[data] = name


ec("venue", "new", "case"), [admit(n, mib=1024 if CONTROL else 1) for n in (1, 2, 3, 4)]
ec("venue", "clerks", "n4"), start(1, 2, 3, 4)
need(
    ready(1, 2, 3, 4, limit=60) and confirm(1) and until(lambda: status(2)["tape"]["next"] > 4, 60), "blocks"
)
kill(4), burst(2, "node 2, early", 100, 40), burst(1, "node 1, early", 3000, 1000)
time.sleep(100), burst(1, "node 1, still in the logs", 500, 1000), time.sleep(5)
tape, lacking = evencast.Tape("unix:2.sock", start=0), confirmed
start(4), need(ready(4, limit=60), "the clerk is back")
burst(1, "node 1, after the clerk's return", 100, 40), burst(2, "node 2, after the clerk's return", 100, 40)
give_up_at = time.time() + 30
while lacking and time.time() < give_up_at:
    if isinstance(block := tape.receive(1), evencast.Block):
        [lacking.pop(it.data, None) for it in block.orders]
end(lacking, f"in none of {tape.cursor} blocks: {dict(Counter(lacking.values()))}; {status(1)['tape']}")

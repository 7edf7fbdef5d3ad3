#!/usr/bin/env python3
"""Bug 80.8: a node that keeps less history than its peers fetches all of theirs, and fills its disk.

Node 5 is to keep 4 MiB, and gets a new disk of 20 MiB. Its peers hold 30 MB of orders that are over 90 s old.
With CONTROL=1 they hold 2 MB.

Not in CI: it takes over two minutes, and it and its control have not had 20 runs.
"""

import time
from pathlib import Path

from disks import give_disk, trade
from rig import CONTROL, admit, ec, end, need, ready, start, status, stop, wipe

everyone = range(1, 6)
ec("venue", "new", "case"), [admit(n, mib=4 if n == 5 else 1024) for n in everyone]
start(*everyone), need(ready(*everyone, limit=60), "a cold start"), stop(5)
[trade(1, 1000) for _ in range(2 if CONTROL else 30)]
time.sleep(95), wipe(5), give_disk(5, 20), start(5)
is_ready = ready(5, limit=40)
mib = sum(it.stat().st_size for it in Path("data5/log").glob("*.log")) / 2**20
refusal = status(5)["health"]["refusal"]
end(mib > 9 or not is_ready, f"the log takes {mib:.1f} MiB, and the node's refusal is {refusal}")

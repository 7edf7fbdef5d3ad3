#!/usr/bin/env python3
"""Bug 21.12: a borrower says `fair` while its lenders' post sends its shares late.

Four lenders share a post in each of two towns, and publish nothing. One post is stopped for 30 ms in every
50, as on a starved host. CONTROL=1 does not stop it.

Not in CI: it times real daemons, so it needs two cores to spare.
"""

import os
import signal
import statistics
import threading
import time
from pathlib import Path

import rig


def stall(post):
    while True:
        os.kill(post, signal.SIGSTOP)
        time.sleep(0.03)
        os.kill(post, signal.SIGCONT)
        time.sleep(0.02)


rig.start_a_borrower()
on_host = rig.sh("ip netns pids p").stdout.split()
post = next(int(it) for it in on_host if "post.toml" in Path(f"/proc/{it}/cmdline").read_text())
if not rig.CONTROL:
    threading.Thread(target=stall, args=(post,), daemon=True).start()
time.sleep(3)
_, fair = rig.publish_watched(5, "order", 500, 100, 19)
late = statistics.quantiles(rig.leads(3, 2, "order"), n=4)[-1]
rig.end(
    int(late > 5 and fair > 0.5),
    f"a quarter of the orders were over {late:.1f} ms late; the borrower said fair for {fair:.0%}",
)

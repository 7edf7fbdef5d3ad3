#!/usr/bin/env python3
"""Bug 8.26: after one `old_id`, a publisher of 0.2.0 gets no order confirmed until the retry times out.

A retry begins 87 s after its first attempt, while the node is down for 5 s. The five orders that follow,
once the node is well, must be confirmed. It uses the Python library of 0.2.0, and in the control
today's.

Not in CI: it takes 100 s, and takes that library from the repository's history.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
import rig  # noqa: E402

if not rig.CONTROL:
    archive = ["git", "-C", ROOT, "archive", "44c44f3:clients/python/src"]
    subprocess.run(["tar", "x"], input=subprocess.check_output(archive), check=True)
    sys.path.insert(0, os.getcwd())
import evencast  # noqa: E402


def outcome(order):
    try:
        return order.confirmed() and "confirmed"
    except evencast.EvencastError as error:
        return type(error).__name__


rig.venue(3)
publisher = evencast.Publisher(rig.api(1))
first = publisher.submit(b"quote")
first.confirmed()
time.sleep(87)
rig.stop(1)
retry = publisher.submit(b"quote", retry_of=first.id, timeout_s=20)
time.sleep(5)
rig.start(1)
rig.ready(1)
time.sleep(1)
others = [outcome(publisher.submit(b"other", timeout_s=2)) for _ in range(5)]
rig.end(set(others) != {"confirmed"}, f"the retry is {outcome(retry)}, and the later orders are {others}")

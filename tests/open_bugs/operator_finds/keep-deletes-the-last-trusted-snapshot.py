#!/usr/bin/env python3
"""Bug 188.2: an engine must be able to start from the newest snapshot that the clerks attest.

All four firms attest a snapshot. Three engines then stop, while the one beside the archive attests and keeps
eight more, which takes four minutes at the manual's pace. With CONTROL=1 it keeps seven more.

Not in CI: it has not had its 20 runs.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import BINARY, CONTROL, confirm, ec, end, found, need, ready, start, status, until

found(4), start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90) and confirm(1), "a first order")
Path("archive.toml").write_text(
    'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n[[source]]\napi = "unix:1.sock"\n'
    '[api]\nlisten = ["unix:archive.sock"]\n'
)
os.makedirs("archive/snapshots")
subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=subprocess.DEVNULL)


def attest(*firms):
    block = status(1)["tape"]["next"] - 1
    Path("state").write_text(f"the book after block {block}")
    for n in firms:
        keep = ["--keep", "archive/snapshots"] if n == 1 else []
        ec("snapshot", "attest", "book", "state", "--block", block, "--api", f"unix:{n}.sock", *keep)
    time.sleep(1)


def restore(file):
    return ec("snapshot", "restore", "book", file, "--api", "unix:archive.sock", unless="no node that")


attest(1, 2, 3, 4), need(until(lambda: status("archive").get("source"), 10) and restore("a"), "a restore")
[attest(1) for _ in range(7 if CONTROL else 8)]
end(not (got := restore("b")), f"the three engines come back, and restore gives {got}")

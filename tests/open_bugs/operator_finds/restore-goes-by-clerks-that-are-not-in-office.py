#!/usr/bin/env python3
"""Bug 188.8: `restore` must give a snapshot that all the clerks in office attest.

The signers name four new clerks that do not run yet, so the old ones carry on, and attest another snapshot.
With CONTROL=1, no clerks are named.

Not in CI: it has not had its 20 runs.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import BINARY, CONTROL, confirm, ec, end, found, need, ready, start, status, until

found(8), ec("venue", "clerks", 1, 2, 3, 4), ec("venue", "found")
start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90) and confirm(1), "a first order")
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
    return ec("snapshot", "restore", "book", file, "--api", "unix:archive.sock", unless="no snapshot of")


attest(1, 2, 3, 4), need(until(lambda: status("archive").get("source"), 10) and restore("a"), "a restore")
CONTROL or ec("venue", "clerks", 5, 6, 7, 8), time.sleep(4), attest(1, 2, 3, 4)
end(not (got := restore("b")), f"all four clerks in office attest, and restore gives {got}")

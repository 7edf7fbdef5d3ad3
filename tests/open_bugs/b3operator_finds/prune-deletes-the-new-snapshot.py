#!/usr/bin/env python3
"""Bug 215.1: the snapshot that was just kept must stay in a folder that release 0.5.0 has filled.

The folder holds eight snapshots with no label, as that release left them. One firm attests and keeps a ninth,
whose hash is the lowest, and the other three attest it next. With CONTROL=1 its hash is the highest.

Not in CI: it has not had its 20 runs.
"""

import hashlib
import os
import subprocess
import time
from pathlib import Path

from rig import BINARY, CONTROL, confirm, ec, end, found, need, ready, start, status, until

found(4), start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90) and confirm(1, limit=30), "a first order")
Path("archive.toml").write_text(
    'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n[[source]]\napi = "unix:1.sock"\n'
    '[api]\nlisten = ["unix:archive.sock"]\n'
)
os.makedirs("archive/snapshots")
subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=subprocess.DEVNULL)

states = sorted((hashlib.sha256(it).hexdigest(), it) for it in (b"book %d" % n for n in range(9)))
newest = states.pop(-1 if CONTROL else 0)[1]
[Path(f"archive/snapshots/{sha256}.book").write_bytes(state) for sha256, state in states]
Path("state").write_bytes(newest)
block = status(1)["tape"]["next"] - 1
need(until(lambda: all(status(n)["tape"]["next"] > block for n in (2, 3, 4)), 30), "the block")
for n in (1, 2, 3, 4):
    keep = ["--keep", "archive/snapshots"] if n == 1 else []
    ec("snapshot", "attest", "book", "state", "--block", block, "--api", f"unix:{n}.sock", *keep)
need(confirm(4, limit=30) and until(lambda: status("archive").get("source"), 30), "the archive")
time.sleep(3)
got = ec("snapshot", "restore", "book", "got", "--api", "unix:archive.sock", unless="no node that")
end(not got, f"all four firms attest the newest snapshot, and restore gives {got}")

#!/usr/bin/env python3
"""Bug 94.6: an archive whose disk is full says `disk_ok` in its health.

With CONTROL=1, the disk has room.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import BINARY, CONTROL

rig.found(1)
Path("a.toml").write_text(
    'version = 1\nvenue_file = "venue.toml"\ndata_dir = "blocks"\n'
    '[[source]]\napi = "unix:1.sock"\n[api]\nlisten = ["unix:a.sock"]\n'
)
rig.sh(f"mkdir blocks && mount -t tmpfs -o size={'64m' if CONTROL else '64k'} none blocks")
rig.start(1)
rig.need(rig.ready(1), "a start")
subprocess.Popen([BINARY, "archive", "--config", "a.toml"], stderr=subprocess.DEVNULL)
rig.need(rig.until(Path("a.sock").exists, 30), "the archive's start")
rig.sh(f"seq -f %04000g 30 | {BINARY} publish --api unix:1.sock > /dev/null")
if not CONTROL:
    rig.need(rig.until(lambda: b"No space left" in rig.page("a", "/status"), 30), "a full disk")
is_right = rig.until(lambda: json.loads(rig.page("a", "/health"))["disk_ok"] == CONTROL, 4)
rig.end(not is_right, rig.page("a", "/health").decode())

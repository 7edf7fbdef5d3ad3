#!/usr/bin/env python3
"""Bug 94.3: a node that has a token does not start from the backup that the manual lists.

With CONTROL=1, the backup also holds the credential.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import CONTROL, ec

rig.found(1)
ec("token", "add", "desk", "--scope", "read,publish", "--config", "1.toml")
manual = (Path(__file__).parents[3] / "docs/running-a-node.md").read_text()
listed = next(line for line in manual.splitlines() if line.startswith("**Back up**"))
files = "1.key 1.toml venue.toml" + (" 1.credential" if CONTROL or "credential" in listed else "")
rig.sh(f"tar cf /run/backup {files} && rm -r /run/w/* && tar xf /run/backup")
rig.start(1)
rig.need(
    rig.until(lambda: Path("1.sock").exists() or rig.nodes[1].poll() is not None, 30), "a start or an exit"
)
rig.end(rig.nodes[1].poll() is not None, Path("1.log").read_text().strip() or "it starts")

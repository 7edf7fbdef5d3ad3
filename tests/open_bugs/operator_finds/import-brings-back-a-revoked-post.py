#!/usr/bin/env python3
"""Bug 82.2: importing a fleet file that has grown delegates to a revoked post again.

With CONTROL=1, the second file has only the new post.
Not in CI: it has not had its 20 runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import CONTROL, ec

rig.found(2)
keys = [ec("keygen", f"post{n}.key") for n in range(2)]
old, new = (
    f'[[post]]\nname = "p{n}"\naddress = "127.0.2.{n + 1}:7400"\nkey = "{key}"\n'
    for n, key in enumerate(keys)
)
Path("fleet.toml").write_text(old)
ec("posts", "import", "fleet.toml", "--config", "1.toml")
ec("posts", "revoke", "p0", "--config", "1.toml")
Path("fleet.toml").write_text(new if CONTROL else old + new)
said = ec("posts", "import", "fleet.toml", "--config", "1.toml")
rig.end(keys[0] in Path("posts.toml").read_text(), f"the second import {said}")

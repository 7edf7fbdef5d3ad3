#!/usr/bin/env python3
"""Bug 81.10: with an archive among its endpoints, `publish` drops lines after a lost connection.

The endpoints are a node and an archive, as the manual suggests for readers. One connection to the healthy
node is cut. The command then stays at the archive for a second, and every line of that second is refused.
A writer with the same endpoints cannot open at all. CONTROL=1 does not start the archive.
"""

import json
import subprocess
import time
from collections import Counter
from pathlib import Path

from traders import Link, api, command, rig, thread, venue

venue()
Path("archive.toml").write_text(
    f'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n[[source]]\napi = "{api(1)}"\n'
    f'[api]\nlisten = ["{api(9)}"]\n'
)
if not rig.CONTROL:
    subprocess.Popen([rig.BINARY, "archive", "--config", "archive.toml"], stderr=subprocess.DEVNULL)
    rig.need(rig.until(Path("9.sock").exists, 10), "the archive starts")
link = Link(1)
Path("orders").write_text("".join(f"buy {n}\n" for n in range(12)))
thread(lambda: (time.sleep(1.28), link.cut()))
with open("orders") as orders:
    done = command("publish", "--api", f"{link.address},{api(9)}", "--rate=3", "--json", stdin=orders)
outcomes = Counter(it.get("reason", it["type"]) for it in map(json.loads, done.stdout.splitlines()))
rig.need(outcomes.total() == 12, "every line has an outcome")
writer = command("publish", "--api", f"{link.address},{api(9)}", "--writer=desk", "sell")
rig.say("a writer with these endpoints:", (writer.stdout or writer.stderr).strip())
rig.end(outcomes["read_only"] or writer.returncode, f"the lines: {dict(outcomes)}")

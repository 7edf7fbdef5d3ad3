#!/usr/bin/env python3
"""Bug 24.5: after a crash, a file that `subscribe --cursor` may only write gets orders twice, with no word.

A supervisor opens the file, and runs the command without the right to read it. The command is killed before
its next save. The file must get each order once, or a run must object. In the control it may read the file.
"""

import os
import subprocess
from pathlib import Path

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", rig.BIN, "subscribe", "--api", rig.api(2)]
words += ["--from", "beginning", "--cursor", "place.json"]
with open("orders.txt", "a") as out:
    os.chmod("orders.txt", 0o600 if rig.CONTROL else 0o200)
    command = subprocess.Popen(words, stdout=out, stderr=subprocess.PIPE, text=True)
    is_live = "live\n" in command.stderr
    command.kill()
    command.wait()
    second = subprocess.run([*words, "--until-live"], stdout=out, check=False)
if not is_live or second.returncode:
    rig.end(False, "a run objected")
twice = Path("orders.txt").read_text().count("quote-") - ORDERS
rig.end(twice, f"of {ORDERS} orders, {twice} came twice")

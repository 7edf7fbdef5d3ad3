#!/usr/bin/env python3
"""Bug 24.4: after a full disk, `subscribe --cursor >> FILE` makes `tail -f FILE` show every order again.

The next run shortens the file, which a follower takes for a new one. It must get no order twice. In the
control the disk has room.

Not in CI: its set-up has not had 20 runs.
"""

import collections
import re
import subprocess
import time
from pathlib import Path

import rig

ORDERS = 500
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}-end\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
size = "1m" if rig.CONTROL else "32k"
subprocess.run(f"mkdir d && mount -t tmpfs -o size={size} none d && touch d/orders", shell=True, check=True)
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json", "--until-live")
with open("followed", "w") as followed, open("d/orders", "a") as out:
    subprocess.Popen(["tail", "-n", "+1", "-f", "d/orders"], stdout=followed)
    rig.need(bool(rig.spawn(*words, stdout=out).wait()) != rig.CONTROL, "the disk did not fill")
    time.sleep(1.5)
    subprocess.run("mount -o remount,size=1m d", shell=True, check=True)
    rig.need(rig.spawn(*words, stdout=out).wait() == 0, "the second run failed")
    time.sleep(1.5)
counts = collections.Counter(re.findall(r"quote-\d+-end", Path("followed").read_text()))
rig.need(len(counts) == ORDERS, "not every order was shown")
twice = sum(it > 1 for it in counts.values())
rig.end(twice, f"of {ORDERS} orders, the file's follower got {twice} twice")

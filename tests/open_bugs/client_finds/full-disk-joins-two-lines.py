#!/usr/bin/env python3
"""Bug 20.9: after its output's disk was full, `subscribe --cursor >> FILE` joins two lines into an order
nobody sent.

The disk fills, the command fails, room is made, and the command is run again. The file must hold each
order once and unaltered. In the control the disk has room.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
from pathlib import Path

import rig

sent = [f"buy {n} at 99 " + "x" * 200 for n in range(100)]
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"{it}\n" for it in sent))
rig.until(lambda: len(rig.orders(2)) == len(sent), 60, "the orders did not come")
size = "1m" if rig.CONTROL else "16k"
subprocess.run(f"mkdir disk && mount -t tmpfs -o size={size} none disk", shell=True, check=True)
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json", "--until-live")
for _ in range(2):
    with open("disk/orders", "a") as output:
        status = rig.spawn(*words, stdout=output, stderr=subprocess.DEVNULL).wait(60)
    subprocess.run("mount -o remount,size=1m disk", shell=True, check=True)
rig.need(status == 0, "the second run failed")
shown = [it.split(" ", 5)[-1] for it in Path("disk/orders").read_text().splitlines()]
unsent, missing = [it for it in shown if it not in sent], [it for it in sent if it not in shown]
rig.end(shown != sent, f"{len(missing)} orders are missing, and these were never sent: {unsent}")

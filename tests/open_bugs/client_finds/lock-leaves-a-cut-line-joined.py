#!/usr/bin/env python3
"""Bug 27.2: while anything else has a lock on the file, `subscribe --cursor` writes on behind a cut line.

A job runs as `flock FILE evencast subscribe --cursor place.json >> FILE`, one at a time. The disk fills,
room is made, and it runs again. The file must hold each order whole, once. The control locks another file.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
from pathlib import Path

import rig

texts = [f"quote-{n}-{'x' * 900}-end" for n in range(40)]
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"{it}\n" for it in texts))
rig.until(lambda: len(rig.orders(2)) == len(texts), 60, "the orders did not come")
subprocess.run("mkdir disk && mount -t tmpfs -o size=16k none disk", shell=True, check=True)
file = Path("disk/orders.txt")


def subscribe():
    words = ["flock", "job.lock" if rig.CONTROL else file, rig.BIN, "subscribe", "--api", rig.api(2)]
    words += ["--from", "beginning", "--cursor", "place.json", "--until-live"]
    with file.open("a") as out:
        return subprocess.run(words, stdout=out, check=False).returncode


rig.need(subscribe() and file.read_text().endswith("x"), "the disk did not fill within an order")
subprocess.run("mount -o remount,size=1m disk", shell=True, check=True)
rig.need(subscribe() == 0, "the second run failed")
shown = [it.split(" ", 5)[-1] for it in file.read_text().splitlines()]
damaged = [it.replace("x" * 20, "") for it in shown if it not in texts]
rig.end(shown != texts, f"{len(shown)} lines for {len(texts)} orders, damaged: {damaged}")

#!/usr/bin/env python3
"""Bug 27.1: with `>> FILE 2>&1`, a start while the node is down makes a cut order pass for a whole one.

The disk fills in the middle of an order's text. Room is made, and the command is started once before its node
is back, and once after. The file must hold each order whole, once. The control has no early start.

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
    words = ["--api", rig.api(2), "--from", "beginning", "--cursor", "place.json", "--until-live"]
    with file.open("a") as out:
        return rig.spawn("subscribe", *words, stdout=out, stderr=out).wait()


rig.need(subscribe() and file.read_text().endswith("x"), "the disk did not fill within an order")
subprocess.run("mount -o remount,size=1m disk", shell=True, check=True)
rig.stop(2)
rig.need(rig.CONTROL or subscribe(), "the early start did not fail")
rig.start(2)
rig.ready(2)
rig.need(subscribe() == 0, "the last run failed")
lines = [it for it in file.read_text().splitlines() if "quote-" in it]
damaged = [f"{it[:75]}...{it[-110:]}" for it in lines if it.split(" ", 5)[-1] not in texts]
missing = [it[:9] for it in texts if not any(line.endswith(it) for line in lines)]
rig.end(damaged or missing or len(lines) != len(texts), f"missing: {missing}, damaged: {damaged}")

#!/usr/bin/env python3
"""Bug 27.1: a cut line of `subscribe --cursor` stays damaged once anything else has written behind it.

The line and the cursor are as a power cut leaves them. A note is then appended, and for bug 27.2 a second
command runs on the file instead. No line may give an order a wrong text. The control has neither.
"""

import os
from pathlib import Path

import rig

texts = ["buy 10 at 99", "sell 10 at 101"]
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"{it}\n" for it in texts))
rig.until(lambda: len(rig.orders(2)) == 2, 60, "the orders did not come")


def damage(name):
    file, place = Path(f"{name}.txt"), Path(f"{name}.json")
    words = ["subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", place]
    with file.open("a") as out:
        rig.need(rig.spawn(*words, "--count", 1, stdout=out).wait() == 0, "the first run failed")
        saved = place.read_text()
        rig.need(rig.spawn(*words, "--count", 1, stdout=out).wait() == 0, "the second run failed")
        place.write_text(saved)
        os.truncate(file, file.stat().st_size - 2)
        if name == "note":
            print("restarted", file=out, flush=True)
        elif name == "command":
            rig.spawn("subscribe", "--api", rig.api(3), stdout=out)
            rig.until(lambda: rig.status(3)["subscribers"], 60, "the other command did not subscribe")
        rig.need(rig.spawn(*words, "--until-live", stdout=out).wait() == 0, "the last run failed")
    return [it for it in file.read_text().splitlines() if it.split(" ", 5)[-1] not in texts]


damaged = {name: damage(name) for name in (["control"] if rig.CONTROL else ["note", "command"])}
rig.end(any(damaged.values()), f"the damaged lines: {damaged}")

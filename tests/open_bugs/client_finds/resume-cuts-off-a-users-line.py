#!/usr/bin/env python3
"""Bug 24.1: `subscribe --cursor >> FILE` deletes a last line that it did not write.

Between two runs that end cleanly, the user adds a line with no line end. It must still be there after the
second run. In the control the line has its end.

Not in CI: its set-up has not had 20 runs.
"""

from pathlib import Path

import rig

NOTES = ['{"type":"mark","desk":"A","position":1200}', "2027 01 07 desk A took over here", "1799345000"]
rig.venue(3)
words = ("subscribe", "--api", rig.api(1), "--cursor", "place.json", "--until-live", "--json")


def subscribe():
    with open("orders.txt", "a") as out:
        rig.need(rig.spawn(*words, stdout=out).wait() == 0, "the command failed")


subscribe()
for note in NOTES:
    rig.publish(1, "quote")
    with open("orders.txt", "a") as file:
        file.write(note + "\n" * rig.CONTROL)
    subscribe()
lost = [it for it in NOTES if it not in Path("orders.txt").read_text()]
rig.end(lost, f"the file lost these lines of the user's: {lost}")

#!/usr/bin/env python3
"""Bug 20.8: `subscribe --cursor` moves past unread lines of a terminal that is still open when it ends.

The command is stopped, its reader then dies without having read, and it is run again. Every order must be
shown then. In the control the output is a pipe.
"""

import os
import subprocess

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json")
ours, theirs = os.pipe() if rig.CONTROL else os.openpty()
command = rig.spawn(*words, stdout=theirs, stderr=subprocess.PIPE)
os.close(theirs)
rig.need(b"live\n" in command.stderr, "the command did not subscribe")
command.terminate()
status = command.wait(60)
os.close(ours)
missed = ORDERS - len(rig.ec(*words, "--until-live").splitlines())
rig.end(
    missed,
    f"it exited with {status}, and {missed} of {ORDERS} orders were never read and are not shown again",
)

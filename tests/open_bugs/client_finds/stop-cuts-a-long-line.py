#!/usr/bin/env python3
"""Bug 20.13: a stopped `subscribe` with no cursor leaves its reader a cut order, and exits with 0.

The orders have 4,090 bytes. A program sends the command SIGTERM, waits for it, and reads its output to
the end. Every line must be a whole order. In the control they have 3,000.

Not in CI: its set-up has not had 20 runs.
"""

import select
import subprocess
import time

import rig

ORDER = "sell 100 at 9950".rjust(3000 if rig.CONTROL else 4090, "x")
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="short\n" + f"{ORDER}\n" * 30)
rig.until(lambda: len(rig.orders(2)) == 31, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning")
command = rig.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
rig.need(select.select([command.stdout], [], [], 30)[0], "the command did not subscribe")
time.sleep(1)
command.terminate()
status = command.wait(60)
sizes = [len(it.split(" ", 5)[-1]) for it in command.stdout.read().splitlines()[1:]]
rig.end(
    set(sizes) - {len(ORDER)}, f"it exited with {status}, and the orders that were read had {sizes} bytes"
)

#!/usr/bin/env python3
"""Bug 20.7: a stopped `publish` drops the outcomes that its reader has not taken, and exits with 1.

A program writes 1,500 lines, sends SIGTERM, waits for the command, and reads its output to the end. Each
published order must be named, or the status must not be 1, which says that the rest were not sent. In the
control the program reads before it waits.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import time

import rig

ORDERS = 1500
rig.venue(3)
pipe = subprocess.PIPE
command = rig.spawn("publish", "--api", rig.api(1), stdin=pipe, stdout=pipe, stderr=pipe, text=True)
command.stdin.write("quote\n" * ORDERS)
command.stdin.flush()
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
time.sleep(1)
command.terminate()
if not rig.CONTROL:
    command.wait(60)
unnamed, errors = ORDERS - len(command.stdout.readlines()), command.stderr.read()
status = command.wait(60)
rig.end(
    unnamed and status == 1,
    f"it exited with {status}, said {errors!r}, and left {unnamed} published orders unnamed",
)

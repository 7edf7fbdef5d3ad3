#!/usr/bin/env python3
"""Bug 20.14: `subscribe --cursor` that cannot save its cursor leaves its unread lines in the pipe.

The program has read one line of 50 when the cursor's disk fills. It waits for the command, reads its
output to the end, makes room, and runs it again. Only that one line may come twice. In the control the
command is stopped by a signal instead.

Not in CI: its set-up has not had 20 runs.
"""

import contextlib
import subprocess
from pathlib import Path

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
subprocess.run("mkdir disk && mount -t tmpfs -o size=64k none disk", shell=True, check=True)
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "disk/place.json")
command = rig.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
rig.need(b"live\n" in command.stderr, "the command did not subscribe")
with contextlib.suppress(OSError):
    Path("disk/filler").write_bytes(bytes(0 if rig.CONTROL else 1 << 20))
first = command.stdout.readline()
if rig.CONTROL:
    command.terminate()
status = command.wait(60)
Path("disk/filler").unlink()
lines = [first, *command.stdout.read().splitlines(), *rig.ec(*words, "--until-live").splitlines()]
rig.end(
    len(lines) > ORDERS + 1,
    f"it exited with {status}, and {len(lines) - ORDERS} of {ORDERS} orders came twice",
)

#!/usr/bin/env python3
"""Bug 20.11: when the reader of a named pipe restarts, `subscribe --cursor` shows its unread lines twice.

A supervisor holds the pipe open for writing, as `while :; do evencast subscribe ...; done > PIPE` does.
The reader dies, the command ends, and both are started again. No order may come twice. In the control the
command is stopped before the reader dies.

Not in CI: its set-up has not had 20 runs.
"""

import os
import subprocess

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json")
os.mkfifo("pipe")
reader, writer = os.open("pipe", os.O_RDONLY | os.O_NONBLOCK), os.open("pipe", os.O_WRONLY)
command = rig.spawn(*words, stdout=writer, stderr=subprocess.PIPE)
rig.need(b"live\n" in command.stderr, "the command did not subscribe")
if rig.CONTROL:
    command.terminate()
    command.wait(60)
os.close(reader)
status = command.wait(60)
with open("pipe") as output:
    rig.spawn(*words, "--until-live", stdout=writer, stderr=subprocess.DEVNULL)
    os.close(writer)
    shown = [it.split()[-1] for it in output]
rig.need(len(set(shown)) == ORDERS, "not every order was shown")
rig.end(
    len(shown) > ORDERS, f"it exited with {status}, and {len(shown) - ORDERS} of {ORDERS} orders came twice"
)

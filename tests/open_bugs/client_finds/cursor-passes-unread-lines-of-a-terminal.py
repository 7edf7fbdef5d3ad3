#!/usr/bin/env python3
"""Bug 20.8: `subscribe --cursor` moves past lines that nobody has read, if its output is a terminal or a TCP
socket.

The reader takes nothing and dies, and the command is run again. Every order must be shown then. The
output is a pseudo-terminal, or with `tcp` as a second argument a TCP socket. In the control it is a pipe.

Not in CI: its set-up has not had 20 runs.
"""

import os
import socket
import subprocess
import sys
import time

import rig


def tcp():
    listener = socket.create_server(("127.0.0.1", 0))
    theirs = socket.create_connection(listener.getsockname())
    return listener.accept()[0].detach(), theirs.detach()


ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json")
ours, theirs = os.pipe() if rig.CONTROL else tcp() if sys.argv[2:] == ["tcp"] else os.openpty()
command = rig.spawn(*words, stdout=theirs, stderr=subprocess.PIPE)
os.close(theirs)
rig.need(b"live\n" in command.stderr, "the command did not subscribe")
time.sleep(1)
os.close(ours)
status = command.wait(60)
missed = ORDERS - len(rig.ec(*words, "--until-live").splitlines())
rig.end(
    missed,
    f"it exited with {status}, and {missed} of {ORDERS} orders were never read and are not shown again",
)

#!/usr/bin/env python3
"""Bug 84.3: a tape that the signers restart with one clerk stays stopped while any member is absent.

The only clerk dies, and the signers name another and enact the command from `status`. One admitted member has
never run. CONTROL=1 does not admit it.

Not in CI: it has not had its 20 runs.
"""

import re
import subprocess

from rig import BINARY, CONTROL, admit, confirm, ec, end, found, kill, need, ready, start, until


def advice():
    said = subprocess.run([BINARY, "status", "--api", "unix:/run/w/2.sock"], capture_output=True, text=True)
    return re.search(r"restart-tape \d+ \w+", said.stdout)


found(3), ec("venue", "clerks", 1), start(1, 2, 3), need(ready(1, 2, 3) and confirm(1), "a first order")
CONTROL or admit(4)
kill(1), ec("venue", "clerks", 2), ec("venue", "remove", "n1")
need(command := until(advice, 30), "status prints a command")
ec("venue", *command[0].split())
works = confirm(2, limit=20)
end(not works, f"an order was confirmed after the restart of the tape: {bool(works)}")

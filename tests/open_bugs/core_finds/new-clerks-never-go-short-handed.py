#!/usr/bin/env python3
"""Bug 110.1: five clerks must go on after a revocation while one is down, whenever they were named.

Clerk 4 of four stops, and the signers name nodes 3 to 7 as clerks. They then revoke the key of node 3, which
starts again under its new one. With CONTROL=1, clerk 4 stops only after the new clerks have taken over.

Not in CI: it has not had its 20 runs.
"""

import os
import time

from rig import CONTROL, confirm, ec, end, found, need, ready, start, status, stop

ALL, NAMED = range(1, 8), range(3, 8)


def enact(*proposal):
    ec("venue", "propose", *proposal)
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit")


found(7), ec("venue", "clerks", "n1", "n2", "n3", "n4"), ec("venue", "found")
start(*ALL), need(ready(*ALL, limit=90) and confirm(1), "a first order")
time.sleep(6), CONTROL or stop(4)
enact("clerks", *[f"n{n}" for n in NAMED]), time.sleep(12), CONTROL and stop(4)
need(confirm(1) and status(5)["tape"]["clerk"]["voting"], "five clerks, of which one is down")
stop(3), enact("revoke", "n3", ec("keygen", "new.key")), os.rename("new.key", "3.key"), start(3)
time.sleep(3)
end(not confirm(5, limit=60), f"node 5 says {status(5)['tape']}")

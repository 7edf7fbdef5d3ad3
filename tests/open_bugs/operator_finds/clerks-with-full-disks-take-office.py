#!/usr/bin/env python3
"""Bug 188.1: the old clerks must carry on until a quorum of the new ones is ready.

The disks of nodes 5 and 6 fill, which harms nobody else. The signers then name nodes 5 to 8 as clerks.
With CONTROL=1, nodes 5 and 6 are stopped instead, and the old clerks rightly stay in office.

Not in CI: it has not had its 20 runs.
"""

import time

from rig import CONTROL, confirm, ec, end, found, host, need, ready, say, start, status, stop

ALL = range(1, 9)
found(8), ec("venue", "clerks", "n1", "n2", "n3", "n4"), ec("venue", "found")
[start(n, **host(n)) for n in ALL], need(ready(*ALL, limit=90) and confirm(1), "a first order")
stop(5, 6) if CONTROL else [host(n, disk="full") for n in (5, 6)]
time.sleep(3), need(confirm(1), "an order before the change")
ec("venue", "clerks", "n5", "n6", "n7", "n8"), time.sleep(6)
if confirm(1, limit=15):
    end(False, "the tape goes on")
say("the tape has stopped, so the signers name the old clerks again")
ec("venue", "clerks", "n1", "n2", "n3", "n4")
end(True, f"confirmed after that: {confirm(1, limit=15)}; {status(1)['tape']['stopped_because']}")

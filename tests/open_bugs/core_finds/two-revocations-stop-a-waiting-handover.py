#!/usr/bin/env python3
"""Bug 84.1: while new clerks are awaited, a second revocation stops the tape.

Four clerks run, and the roster names node 1 and a node that has not started. Two clerks' keys are revoked
in turn, and the venue trades in between. CONTROL=1 names no new clerks.

Not in CI: it has not had its 20 runs.
"""

import time
from pathlib import Path

from rig import CONTROL, admit, confirm, ec, end, found, need, ready, start, stop


def trades_after_revoking(n):
    stop(n), Path(f"{n}.key").unlink()
    ec("venue", "revoke", f"n{n}", ec("keygen", f"{n}.key")), start(n), time.sleep(5)
    return ready(1, 2, 3, 4, limit=15) and confirm(n)


found(4), start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(1), "a first order")
admit(5), CONTROL or ec("venue", "clerks", 1, 5)
need(trades_after_revoking(2), "an order under the first new key")
works = trades_after_revoking(3)
end(not works, f"an order was confirmed after the second revocation: {bool(works)}")

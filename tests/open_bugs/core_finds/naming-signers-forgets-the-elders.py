#!/usr/bin/env python3
"""Bug 23.3: a venue that names signers forgets its `departures`, and its joiners are never `caught_up`.

In a venue of four with no signers, node 1 confirms an order and is removed. Seven members are listed, the
venue names a signer, and the seven start. With REVOKE=1 node 1's key is revoked instead. CONTROL=1 names no
signer.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import CONTROL, admit, confirm, ec, end, found, is_ready, kill, need, ready, shows, start, until

FOUNDERS, JOINERS = [2, 3, 4], range(5, 12)
found(4), start(1, *FOUNDERS)
need(ready(1, *FOUNDERS) and confirm(1, b"confirmed"), "node 1 confirms an order")
need(until(lambda: all(shows(n, b"confirmed") for n in FOUNDERS), 10), "the founders have it"), kill(1)
ec("venue", *(("revoke", "n1", ec("keygen", "new.key")) if os.environ.get("REVOKE") else ("remove", "n1")))
time.sleep(2), [admit(n) for n in JOINERS]
if not CONTROL:
    ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
    ec("venue", "propose", "founding"), ec("venue", "sign", "--provider-asked", "--accept-late")
    ec("venue", "submit")
time.sleep(2), start(*JOINERS)
ready(*JOINERS, limit=float(os.environ.get("WAIT_S", 20))), time.sleep(3)
stuck = [n for n in JOINERS if not (is_ready(n) and shows(n, b"confirmed"))]
end(stuck, f"joiners that lack the confirmed order, or are not caught up: {stuck}")

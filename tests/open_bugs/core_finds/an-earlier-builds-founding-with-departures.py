#!/usr/bin/env python3
"""Bug 26.1: no node starts on a founding with `departures` that a build from before the fix for 23.3 signed.

On the earlier build, a member is removed and the venue then names a signer. Its nodes stop, and start on the
new build. CONTROL=1 removes nobody.

Not in CI: its set-up has not had 20 runs. It also needs EARLIER, the path of a build such as d957075.
"""

import os
from pathlib import Path

import rig
from rig import CONTROL, ec, end, found, need, ready, start, stop

need("EARLIER" in os.environ, "EARLIER names the earlier build")
new, rig.BINARY = rig.BINARY, os.environ["EARLIER"]
found(4 - CONTROL)
CONTROL or ec("venue", "remove", "n4")
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
ec("venue", "propose", "founding"), ec("venue", "sign", "--provider-asked"), ec("venue", "submit")
start(1, 2, 3), need(ready(1, 2, 3, limit=90), "the earlier build runs the venue"), stop(1, 2, 3)
rig.BINARY = new
start(1, 2, 3)
end(not ready(1, 2, 3, limit=15), Path("1.log").read_text().splitlines()[-1])

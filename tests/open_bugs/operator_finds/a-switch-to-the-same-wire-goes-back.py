#!/usr/bin/env python3
"""Bug 188.6: the manual's `venue wire 5 --at-block N` must not take a venue on wire 5 back to wire 4.

With CONTROL=1, the signers only draw a new seed.

Not in CI: it has not had its 20 runs.
"""

import time

from rig import CONTROL, confirm, ec, end, found, need, ready, say, start, status

found(4), ec("venue", "found"), start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90), "a cold start")
need(confirm(1) and status(2)["wire"] == 5, "a venue on wire 5")
change = ["reseed"] if CONTROL else ["wire", 5, "--at-block", 9000000]
say(ec("venue", *change, "--config", "1.toml", unless="already")), time.sleep(5)
end((wire := status(2)["wire"]) != 5, f"node 2 is on wire {wire}")

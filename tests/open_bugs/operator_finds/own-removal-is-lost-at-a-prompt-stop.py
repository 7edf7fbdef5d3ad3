#!/usr/bin/env python3
"""Bug 22.3: a removal that is submitted at the leaver's running node is lost if that node stops at once.

Member 2 submits its own removal, and restarts its node. `submit` must fail, or the others must get the
roster. With PAIR=1 it is a revocation in a venue of two. CONTROL=1 waits 3 s before the restart.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import CONTROL, end, found, need, publish, run_all, sh, start, status, stop, until

IS_PAIR = bool(os.environ.get("PAIR"))
others = [1] if IS_PAIR else [1, 3, 4]
found(len(others) + 1)
run_all(2, *others)
sh("cp -a n2 copy")
change = "revoke n2 $($E keygen new.key)" if IS_PAIR else "remove n2"
sh(f"cd n2 && $E venue propose {change} && $E venue sign --key ../signer.key")
need(until(lambda: status(2)["peers_up"], 10), "node 2 has peers")
submitted = sh("cd n2 && $E venue submit" + " && mv new.key node.key" * IS_PAIR, check=False)
if submitted.returncode:
    end(True, "the command fails: " + submitted.stdout)
time.sleep(3 if CONTROL else 0)
stop(2)
start(2)
until(lambda: all(status(n).get("roster_number") == 2 for n in others), 15)
held = [status(n).get("roster_number") for n in others]
stop(2)
sh("rm -r n2 && mv copy n2 && rm n2/api.sock")
start(2)
is_in = bool(until(lambda: publish(2, "by the ended key", 2), 10))
end(
    set(held) == {2} and not is_in,
    f"the others hold the rosters {held}. The old key's order is confirmed: {is_in}",
)

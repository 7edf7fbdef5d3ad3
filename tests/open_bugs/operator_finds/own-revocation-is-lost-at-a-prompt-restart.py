#!/usr/bin/env python3
"""Bug 21.7: a revocation that is submitted at the victim's running node is lost if that restarts at once.

Member 2 submits its own revocation, and restarts with the new key. `submit` must fail, or every node
must get the roster. CONTROL=1 waits 3 s before the restart.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, end, found, need, publish, run_all, sh, start, status, stop, until

found(4)
run_all(1, 2, 3, 4)
sh("cp -a n2 thief")
sh("cd n2 && $E venue propose revoke n2 $($E keygen new.key) && $E venue sign --key ../signer.key")
need(until(lambda: status(2)["peers_up"], 10), "node 2 has peers")
submitted = sh("cd n2 && $E venue submit && mv new.key node.key", check=False)
if submitted.returncode:
    end(True, "the command fails: " + submitted.stdout)
time.sleep(3 if CONTROL else 0)
stop(2)
start(2)
until(lambda: all(status(n).get("roster_number") == 2 for n in (1, 3, 4)), 15)
held = [status(n).get("roster_number") for n in (1, 2, 3, 4)]
stop(2)
sh("rm -r n2 && mv thief n2 && rm n2/api.sock")
start(2)
is_in = bool(until(lambda: publish(2, "by the revoked key", 2), 10))
end(
    held == [2] * 4 and not is_in,
    f"the nodes held the rosters {held}. The old key's order is confirmed: {is_in}",
)

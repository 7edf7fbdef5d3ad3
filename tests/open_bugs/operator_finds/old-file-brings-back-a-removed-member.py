#!/usr/bin/env python3
"""Bug 9.21: an old venue file brings back a member that was removed.

In a venue with no signers, member 4 is removed. The file from before is then handed out again. CONTROL=1
hands out the present file again.
"""

import time

from rig import CONTROL, end, found, hand_out, need, publish, run_all, sh, status, until

found(4, signed=False)
run_all(1, 2, 3, 4)
sh("cp venue.toml old.toml && $E venue remove n4")
hand_out()
need(until(lambda: all(status(n)["members"] == 3 for n in (1, 2, 3)), 20), "member 4 is removed")
time.sleep(4)
if not CONTROL:
    sh("cp old.toml venue.toml")
hand_out()
until(lambda: status(1)["members"] == 4, 5)
is_confirmed, members = publish(4, "again", timeout=5), status(1)["members"]
end(members == 3, f"node 1 has {members} members; the removed member's order is confirmed: {is_confirmed}")

#!/usr/bin/env python3
"""Bug 9.22: beside a node whose disk is full, `venue export` and `venue list` give a revoked key as valid.

Node 2's disk fills, and the signers revoke member 4's key. Node 2 runs on that roster, but cannot write
it down. CONTROL=1 leaves the disk with room.
"""

import time

from rig import CONTROL, await_roster, enact, end, found, run_all, sh

found(4)
sh("mkdir n2/data && mount -t tmpfs -o size=2m none n2/data")
run_all(1, 2, 3, 4)
if not CONTROL:
    sh("cat /dev/zero > n2/data/filler", check=False)
enact("revoke n4 $($E keygen new.key)")
await_roster(2, 1, 2, 3)
time.sleep(2)
export = sh("cd n2 && $E venue export out.toml", check=False)
is_right = export.returncode != 0 or "roster 2," in export.stdout
end(is_right, f"node 2 runs on roster 2, and `export` exits with {export.returncode}: {export.stdout}")

#!/usr/bin/env python3
"""Bug 21.1: `venue revoke` exits with 0 on a file that the node beside it refuses, and revokes nothing.

A venue with no signers admits a fourth member. Node 1's venue file is then restored from a backup of
before that, which the node refuses. Its operator revokes member 2's key there, and hands the file out.
The command must fail, or the key must be out. CONTROL=1 leaves the restore out.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, end, found, hand_out, home, need, publish, run_all, sh, status, until

found(3, signed=False)
sh("cp venue.toml backup.toml")
sh(f"$E venue add n4 127.0.0.1:7404 {home(4)}")
hand_out()
run_all(1, 2, 3, 4)
need(publish(2, "before"), "member 2 trades")
if not CONTROL:
    sh("cp backup.toml n1/venue.toml")
    need(until(lambda: status(1)["roster_error"], 10), "node 1 refuses the old file")
revoked = sh("cd n1 && $E venue revoke n2 $($E keygen ../new.key)", check=False)
if revoked.returncode:
    end(True, "the command fails: " + revoked.stdout)
sh("cp n1/venue.toml n3 && cp n1/venue.toml n4")
time.sleep(5)
is_in = publish(2, "by the revoked key", 4)
end(not is_in, f"revoke said {revoked.stdout!r}. The old key's order is confirmed: {is_in}")

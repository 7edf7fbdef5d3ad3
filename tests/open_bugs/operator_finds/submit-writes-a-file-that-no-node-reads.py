#!/usr/bin/env python3
"""Bug 9.2: `venue submit --config` puts a revocation in a file that no node reads, and `list` shows it in
force.

The operator has installed venue.toml beside the node's config, as the manual says, and the copy that it
was installed from is still in the working directory. Every command there names the node's config.
CONTROL=1 deletes that copy first.
"""

import time

from rig import CONTROL, end, found, publish, run_all, sh, status, until

found(4)
run_all(1, 2, 3, 4)
if CONTROL:
    sh("rm venue.toml")
venue = "$E venue --config n1/node.toml"
sh(f"{venue} propose revoke n4 $($E keygen new.key) && {venue} sign")
submitted = sh(f"{venue} submit", check=False)
if submitted.returncode:
    end(True, "submit refused: " + submitted.stdout)
until(lambda: all(status(n).get("roster_number") == 2 for n in (1, 2, 3)), 8)
time.sleep(1)
is_listed = "the signers replaced it" in sh(f"{venue} list").stdout
numbers = [status(n).get("roster_number") for n in (1, 2, 3)]
is_confirmed = publish(4, "under the revoked key", timeout=3)
end(
    not is_confirmed,
    f"submit exited with 0; `list` shows the key as ended: {is_listed}; the nodes hold rosters {numbers}; "
    f"an order under that key is confirmed: {is_confirmed}",
)

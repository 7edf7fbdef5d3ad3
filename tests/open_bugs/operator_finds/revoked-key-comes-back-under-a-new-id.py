#!/usr/bin/env python3
"""Bug 21.2: with no signers, nodes take a file that brings a revoked key back under another id.

Member 4's key is revoked. The member is then removed and added again, with the key of its first
admission. The command or the nodes must refuse that. CONTROL=1 adds it with the key that it has now.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, end, found, hand_out, is_ready, publish, run_all, sh, start, stop, until

found(4, signed=False)
run_all(1, 2, 3, 4)
stop(4)
for change in ("revoke n4 $($E keygen new.key)", "remove n4"):
    sh(f"$E venue {change}")
    hand_out()
    time.sleep(2)
key = "new.key" if CONTROL else "n4/node.key"
added = sh(f"$E venue add n4 127.0.0.1:7404 $($E pubkey {key})", check=False)
if added.returncode:
    end(True, "the command fails: " + added.stdout)
hand_out()
time.sleep(2)
verdict = sh("cd n1 && $E validate", check=False).stdout
sh("rm -r n4/data")
start(4)
is_in = bool(until(lambda: is_ready(4), 10)) and publish(4, "by the revoked key", 4)
end(not is_in, f"validate said {verdict!r}. The revoked key's order is confirmed: {is_in}")

#!/usr/bin/env python3
"""Bug 22.6: `venue revoke` beside a running node exits with 0 on a draft, which that node refuses.

`venue signers` is run on node 1's own file, and not on a copy. Before the founding is signed, member 2's
key is revoked there and the file is handed out. A command must fail, or the key's orders must be refused.
CONTROL=1 names no signers.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, end, found, hand_out, publish, run_all, sh

found(4, signed=False)
run_all(1, 2, 3, 4)
signers = "" if CONTROL else "$E venue signers --threshold 1 $($E keygen signer.key) > /dev/null && "
done = sh(f"cd n1 && {signers}$E venue revoke n2 $($E keygen new.key)", check=False)
if done.returncode:
    end(True, "a command fails: " + done.stdout)
sh("cp n1/venue.toml .")
hand_out()
time.sleep(4)
is_in = publish(2, "by the revoked key", 5)
end(not is_in, f"the revoked key's order is confirmed: {is_in}. The command said: {done.stdout}")

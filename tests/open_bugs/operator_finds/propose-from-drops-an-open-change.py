#!/usr/bin/env python3
"""Bug 9.4: the manual's way to change a rule silently drops the other changes of an open proposal.

One proposal is to replace a signer whose key is stolen, to take back a false last link, and to lower a
rate. For the last, the manual says `export --editable`, edit, and `propose from`. CONTROL=1 does that
first.
"""

from rig import CONTROL, end, found, sh

found(3)
sh("$E venue propose vouch 192.0.2.0/24 --last-link-us 30000")
sh("$E venue sign --provider-asked && $E venue submit && rm proposal.toml")
new_signer = sh("$E keygen new.key").stdout
steps = [
    f"$E venue propose signers --threshold 1 {new_signer}",
    "$E venue propose unvouch 192.0.2.0/24",
    "$E venue export --editable rules.toml"
    " && sed -i 's/^max_orders_per_s.*/max_orders_per_s = 900/' rules.toml"
    " && $E venue propose from rules.toml",
]
for step in reversed(steps) if CONTROL else steps:
    done = sh(step, check=False)
    if done.returncode:
        end(True, "refused: " + done.stdout)
shown = sh("$E venue review --no-probes").stdout
lost = [it for it in ("makes the signers", "no longer lists", "max_orders_per_s = 900") if it not in shown]
end(not lost, f"every command exited with 0, and the proposal lacks {lost}:\n{shown}")

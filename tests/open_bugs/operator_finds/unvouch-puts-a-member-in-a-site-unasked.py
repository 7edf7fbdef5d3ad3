#!/usr/bin/env python3
"""Bug 9.7: `unvouch` can put a member in another site with no question and no probe.

A block is listed with an anchor 40 ms away. Inside it is a member's own subnet, with a short last link.
Taking that subnet back puts the member in the block's site. CONTROL=1 puts it there by a move.
"""

from rig import CONTROL, end, home, sh

sh("$E venue new trial")
sh(f"$E venue add near 198.51.100.7:7400 {home(1)} --subnet 198.51.100.0/28 --gateway 198.51.100.1")
sh("$E venue vouch 198.51.100.0/28 --last-link-us 10")
block = '[[prefix]]\nprefix = "198.51.100.0/24"\nanchors = [{ address = "203.0.113.1", length_us = 40000 }]\n'
with open("venue.toml", "a") as file:
    file.write(block)
sh("sed -i '/^# Keep this line/d; /^# end of venue file/d' venue.toml")
sh("$E venue signers --threshold 1 $($E keygen signer.key) && $E venue propose founding")
sh("$E venue sign --provider-asked && $E venue submit && rm proposal.toml")
sh("$E venue propose " + ("move near 198.51.100.77:7400" if CONTROL else "unvouch 198.51.100.0/28"))
review = sh("$E venue review --no-probes", check=False)
if sh("$E venue sign", check=False).returncode:
    end(True, "sign wants the provider's word")
sh("$E venue submit")
end(False, f"signed with no question:\n{review.stdout}\n{sh('$E venue list').stdout}")

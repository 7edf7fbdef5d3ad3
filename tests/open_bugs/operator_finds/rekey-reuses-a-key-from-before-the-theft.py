#!/usr/bin/env python3
"""Bug 9.6: after a revocation, `venue rekey` asks for a key that lay beside the stolen one.

Member 4 runs `venue rekey`. Before the signers enact that, its folder is copied, so they revoke its key
instead. Later it runs `venue rekey` again. CONTROL=1 leaves out the first `rekey`.
"""

from rig import CONTROL, enact, end, found, sh

found(4)
if not CONTROL:
    sh("cd n4 && $E venue rekey && rm n4-rekey.request")
stolen = sh("for key in n4/node.key*; do $E pubkey $key; done").stdout.split()
enact("revoke n4 $($E keygen ../new.key)")
sh("mv new.key n4/node.key && cp n1/venue.toml n4")
asked = sh("cd n4 && $E venue rekey", check=False)
if asked.returncode:
    end(True, "refused: " + asked.stdout)
sh("cd n1 && $E venue propose requests ../n4/n4-rekey.request")
review = sh("cd n1 && $E venue review --no-probes", check=False)
is_stolen = any(key in review.stdout for key in stolen)
end(not is_stolen or review.returncode, f"the new key is in the stolen copy: {is_stolen}\n{review.stdout}")

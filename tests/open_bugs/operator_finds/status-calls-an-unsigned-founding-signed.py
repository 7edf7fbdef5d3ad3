#!/usr/bin/env python3
"""Bug 9.11: `status` says "signed" of a roster that nobody has signed.

The venue file names signers as release 0.2.0 wrote them, and no change has been signed yet. CONTROL=1
has a signed founding.
"""

from rig import CONTROL, api, end, found, hand_out, run_all, sh

found(3, signed=CONTROL)
if not CONTROL:
    key = sh("$E keygen signer.key").stdout
    sh(f"""sed -i '$i [signers]\\nthreshold = 1\\nkeys = ["{key}"]' venue.toml""")
    hand_out()
run_all(1, 2, 3)
validated = sh("cd n1 && $E validate").stdout
shown = sh(f"$E status --api {api(1)} | grep '^  roster'").stdout
end(not ("nobody has signed" in validated and shown.endswith(", signed")), f"{shown}\n{validated}")

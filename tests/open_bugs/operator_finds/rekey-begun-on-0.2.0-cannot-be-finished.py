#!/usr/bin/env python3
"""Bug 9.28: a change of key that was begun on release 0.2.0 cannot be finished by the manual.

That release left the member with two keys, and the new one in a file of its own naming. CONTROL=1 moves it
into place by hand, which is the step that the changelog says to drop.

OLD names the binary of 0.2.0. Without it, this binary brings the member to the same state.
"""

import os

from rig import CONTROL, enact, end, found, hand_out, home, sh

if old := os.environ.get("OLD"):
    sh(f"{old} venue new trial")
    for n in (1, 2, 3):
        sh(f"{old} venue add n{n} 127.0.0.1:{7400 + n} {home(n, old)}")
    sh(f"{old} venue signers --threshold 1 $({old} keygen signer.key)")
    hand_out()
    sh(f"cd n1 && {old} venue rekey $({old} keygen new.key > /dev/null; echo new.key)")
    enact("reseed")
else:
    found(3)
    sh("cd n1 && $E keygen new.key && $E venue rekey new.key && rm node.key.after-*")
    enact("requests n1-rekey.request")
if CONTROL:
    sh("mv n1/new.key n1/node.key")
tries = [sh(f"cd n1 && $E venue rekey {it}", check=False) for it in ("new.key", "--finish")]
end(tries[1].returncode == 0, " / ".join(it.stdout for it in tries))

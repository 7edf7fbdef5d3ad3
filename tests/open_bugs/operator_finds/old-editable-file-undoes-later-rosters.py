#!/usr/bin/env python3
"""Bug 21.5: `propose from` a file that was exported one roster ago brings back a signer that was expelled.

A file is exported to change one rule. Before it is proposed, a roster replaces a signer and admits a
member. `propose from` or `review` must object. CONTROL=1 exports the file after that roster.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, found, home, sh

EXPORT = "$E venue export --editable rules.toml"
found(3)
kept, stolen, new = (sh(it).stdout for it in ("$E pubkey signer.key", "$E keygen b.key", "$E keygen c.key"))


def sign_and_submit(*keys):
    sh("".join(f"$E venue sign --key {it}.key && " for it in keys) + "$E venue submit && rm proposal.toml")


sh(f"$E venue propose signers --threshold 2 {kept} {stolen}")
sign_and_submit("signer", "b")
if not CONTROL:
    sh(EXPORT)
sh(f"$E venue propose signers --threshold 2 {kept} {new} && $E venue propose add n4 127.0.0.1:7404 {home(4)}")
sign_and_submit("signer", "b", "c")
if CONTROL:
    sh(EXPORT)
sh("sed -i 's/^max_delay_ms.*/max_delay_ms = 150/' rules.toml")
done = sh("$E venue propose from rules.toml && $E venue review --no-probes", check=False)
undoes = stolen in done.stdout or "removes node 4" in done.stdout
end(done.returncode != 0 or not undoes, f"both commands exit with {done.returncode}: {done.stdout}")

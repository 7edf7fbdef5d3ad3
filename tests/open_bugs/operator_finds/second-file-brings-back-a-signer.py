#!/usr/bin/env python3
"""Bug 13.1: `propose from` brings back a signer, an anchor or a site that the proposal has taken away.

Each case proposes a removal, and then adds an edited `export --editable` that changes something else.
It is right if the removal stands, or if the file is refused. CONTROL=1 hands in no file.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, found, sh

SITE = "192.0.2.0/25"
SIGN = "for k in signer a b; do $E venue sign --provider-asked --key $k.key; done && $E venue submit"

found(3)
first, (a, b, c) = sh("$E pubkey signer.key").stdout, (sh(f"$E keygen {it}.key").stdout for it in "abc")
sh(f"$E venue propose signers --threshold 2 {first} {a} {b}")
sh(f"$E venue propose vouch {SITE} --gateway 192.0.2.1 --anchor 203.0.113.1=2600 --anchor 203.0.113.2=9000")
sh(f"{SIGN} && rm proposal.toml && cp venue.toml before.toml && $E venue export --editable editable.toml")

back = []
for what, change, edit, gone, signers in (
    ("signer", f"signers --threshold 2 {first} {a} {c}", "s/^threshold = 2/threshold = 3/", b, "signer a c"),
    ("anchor", f"unvouch {SITE} --anchor 203.0.113.2", "s/= 2600$/= 2500/", "203.0.113.2", "signer a"),
    ("site", f"unvouch {SITE}", "s/= 2600$/= 2500/", SITE, "signer a"),
):
    sh(f"rm -f proposal.toml *.signed && cp before.toml venue.toml && $E venue propose {change}")
    if not CONTROL:
        sh(f"sed '{edit}' editable.toml > edited.toml && $E venue propose from edited.toml", check=False)
    sh(f"for k in {signers}; do $E venue sign --provider-asked --key $k.key; done; $E venue submit")
    if gone in sh("$E venue list").stdout:
        back.append(what)
end(not back, f"the enacted roster still has these, which the proposal had taken away: {back}")

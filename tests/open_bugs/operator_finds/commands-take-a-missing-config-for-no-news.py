#!/usr/bin/env python3
"""Bug 9.5: commands that cannot see the node's rosters silently answer from an old one.

The signers have revoked a key, and node 2 has heard of it. Its operator then runs `venue list` and
`venue export` as a user who cannot enter `data_dir`, as with the shipped unit and no `sudo`, and `venue
export` with a mistyped `--config`. CONTROL=1 runs them as root, with the right name.
"""

from rig import CONTROL, await_roster, enact, end, found, run_all, sh

found(4)
run_all(1, 2, 3, 4)
enact("revoke n4 $($E keygen ../new.key)")
await_roster(2, 2)
user, config = "", "node.toml"
if not CONTROL:
    # The namespace has one user, so it gives up its own right to the folder.
    sh("chmod 000 n2/data")
    user, config = "setpriv --bounding-set=-all --inh-caps=-all ", "nod.toml"
answers = [sh(f"cd n2 && {user}$E {it}", check=False) for it in ("venue export one.toml", "venue list")]
sh("chmod 700 n2/data")
answers.append(sh(f"cd n2 && $E venue export two.toml --config {config}", check=False))
stale = [
    it.args[-1] + " -> " + it.stdout.splitlines()[-1]
    for it in answers
    if it.returncode == 0 and "roster 2" not in it.stdout and "the signers replaced it" not in it.stdout
]
end(not stale, "\n".join(["these exited with 0 and left the revocation out:", *stale]))

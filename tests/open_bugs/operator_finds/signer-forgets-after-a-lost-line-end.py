#!/usr/bin/env python3
"""Bug 21.3: `sign` signs two rosters of one number, once its list has lost its last line end.

The signer's key and `signer.key.signed` are moved as text, which drops the last line end of each. The
signer then signs a roster 2, and another roster 2. CONTROL=1 keeps the line ends.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, found, sh

found(3)
if not CONTROL:
    sh('for f in signer.key signer.key.signed; do text=$(cat $f); printf %s "$text" > $f; done')
sh("$E venue propose --out one.toml remove n3 && $E venue propose --out other.toml reseed")
first = sh("$E venue sign one.toml", check=False)
if first.returncode:
    end(not CONTROL, "the first is refused: " + first.stdout)
second = sh("$E venue sign other.toml", check=False)
end(second.returncode != 0, f"signing another roster 2 exits with {second.returncode}: {second.stdout}")

#!/usr/bin/env python3
"""Bug 22.2: `propose from` an export that has been used once undoes a later roster, and names no fault.

A file is exported, edited and enacted. It lengthens a site's last link from 500 to 2,400 us.
A later roster corrects that link to 100 us. A rule in the first file is then edited, and
the file is proposed again. A command must object, or the link must stay. CONTROL=1 exports a new file.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, found, sh

ENACT = "$E venue sign --provider-asked && $E venue submit && rm proposal.toml"
found(3)
sh(f"$E venue propose vouch 10.0.2.0/24 --last-link-us 500 && {ENACT}")
sh("$E venue export --editable rules.toml && sed -i 's/^last_link_us.*/last_link_us = 2400/' rules.toml")
sh(f"$E venue propose from rules.toml && {ENACT}")
sh(f"$E venue propose vouch 10.0.2.0/24 --last-link-us 100 && {ENACT}")
if CONTROL:
    sh("rm rules.toml && $E venue export --editable rules.toml")
sh("sed -i 's/^max_orders_per_s.*/max_orders_per_s = 1000/' rules.toml")
done = sh("$E venue propose from rules.toml > /dev/null && $E venue review --no-probes", check=False)
back = [it.strip() for it in done.stdout.splitlines() if it.startswith("  lists") and "2400" in it]
end(done.returncode != 0 or not back, f"both commands exit with {done.returncode}, and bring back {back}")

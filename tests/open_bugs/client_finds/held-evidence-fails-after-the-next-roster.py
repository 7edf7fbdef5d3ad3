#!/usr/bin/env python3
"""Bug 8.9: evidence under a key from release 0.2.0's `rekey` holds for no roster once its member is removed.

The files in rekeyed-on-0.2.0/ come from real nodes. Member 1 changed its key by itself on release 0.2.0,
under roster 0, and published the order. After the upgrade, roster 1 removed the member. Whoever has held
the batch since roster 0 must still be able to verify it. The control verifies it with the venue file of
roster 0.
"""

from pathlib import Path

import rig

files = Path(rig.__file__).parent / "rekeyed-on-0.2.0"
venue_file = files / ("roster-0.toml" if rig.CONTROL else "roster-1.toml")
done = rig.run("verify", files / "order.batch", "--venue", venue_file, "--roster", 0)
rig.end(done.returncode, f"`verify --roster 0` exits with {done.returncode}: {done.stdout}{done.stderr}")

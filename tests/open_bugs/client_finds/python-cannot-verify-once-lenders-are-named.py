#!/usr/bin/env python3
"""Bug 81.8: Python's `verify_batch` rejects every proof once a roster has named lenders.

It says that the venue file is not valid, while `evencast verify` takes the same proof with the same file.
It needs the library's extra `verify`. CONTROL=1 has the roster name a firm instead.

Not in CI: the Python that runs these scripts there has no extra packages.
"""

from pathlib import Path

import evencast
from traders import api, command, rig, venue

venue()
sequence = rig.confirm(1, b"buy 10 at 99")
rig.ec("venue", "firm" if rig.CONTROL else "lenders", "n1", "n2", "n3")
Path("order.proof").write_text(rig.ec("batch", 1, sequence, "--api", api(1)))
rig.need(command("verify", "order.proof").returncode == 0, "the command takes the proof")
try:
    evencast.verify_batch(evencast.fetch_batch(1, sequence, api(1)), "venue.toml")
except evencast.NoEvidence as error:
    rig.end(True, f"Python rejects the proof: {error}")
rig.end(False, "Python takes the proof")

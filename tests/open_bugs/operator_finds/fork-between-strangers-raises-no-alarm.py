#!/usr/bin/env python3
"""Bug 22.4: a fork raises no alarm if one side holds the change of its own address.

The signer signs two rosters numbered 2. One moves member 1, and only its node has that one. That node
offers it by letter each second. Some node must raise `roster_alarm`. With AHEAD=1 it also has a roster 3,
so that the others fetch from it. CONTROL=1 has that roster 2 change only the seed.

Not in CI: its set-up has not had 20 runs.
"""

import os

from rig import CONTROL, await_roster, end, found, sh, start, status, until


def enact_on_a_copy(change, *members):
    signing = "$E venue sign --instead && $E venue submit && rm proposal.toml"
    sh(f"cp n{members[0]}/venue.toml . && $E venue propose {change} && {signing}")
    sh("".join(f"cp venue.toml n{n}; " for n in members))


found(4)
enact_on_a_copy("reseed", 2, 3, 4)
enact_on_a_copy("reseed" if CONTROL else "move n1 127.0.0.2:7501", 1)
if os.environ.get("AHEAD"):
    enact_on_a_copy("reseed", 1)
for n in (1, 2, 3, 4):
    start(n)
await_roster(2, 2, 3, 4)
await_roster(3 if os.environ.get("AHEAD") else 2, 1)
alarmed = until(lambda: [n for n in (1, 2, 3, 4) if status(n)["roster_alarm"]], 20)
end(alarmed, f"the nodes with an alarm are {alarmed}")

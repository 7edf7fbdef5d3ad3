#!/usr/bin/env python3
"""Bug 82.1: the manual's steps for two rosters of one number stop the tape, if the wrong one named clerks.

With CONTROL=1, the wrong roster only draws a seed.
Not in CI: it has not had its 20 runs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import CONTROL, ec

rig.found(5)
ec("venue", "clerks", 1, 2, 3, 4)
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))


def enact(*change):
    (
        ec("venue", "propose", *change),
        ec("venue", "sign", "--instead", "--provider-asked"),
        ec("venue", "submit"),
    )
    Path("proposal.toml").unlink()


enact("founding")
rig.sh("for n in 1 2 3 4 5; do cp venue.toml v$n; sed -i s/venue.toml/v$n/ $n.toml; done")
enact("reseed")
rig.sh("cp venue.toml right; cp v1 venue.toml")
enact(*(["reseed"] if CONTROL else ["clerks", 2, 3, 4, 5]))
rig.start(1, 2, 3, 4, 5)
rig.need(rig.ready(1, 2, 3, 4, 5) and rig.confirm(1), "a first order")
rig.stop(1, 5)
rig.sh("cp right v1; cp right v5; for n in 2 3 4; do cp venue.toml v$n; done")
time.sleep(4)
rig.need(rig.confirm(4), "an order under the wrong roster")
rig.stop(2, 3, 4)
rig.sh("for n in 2 3 4; do rm data$n/rosters.toml; cp right v$n; done")
rig.start(1, 2, 3, 4, 5)
works = rig.ready(1, 2, 3, 4, 5, limit=25) and rig.confirm(1)
rig.end(not works, f"an order was confirmed after the repair: {bool(works)}")

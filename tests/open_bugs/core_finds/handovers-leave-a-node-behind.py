#!/usr/bin/env python3
"""Bug 110.2: an absent node must follow the handovers that its peers have kept.

Node 5 is away while four new members replace the four clerks. Two of those are removed, one after the other,
before the new ones start. CONTROL=1 removes all four afterwards. SKIPPED=1 does too, but gives node 5 a venue
file whose clerks never take office, which shows the bug in a second way.

Not in CI: it has not had its 20 runs.
"""

import os
import time

from rig import CONTROL, confirm, ec, end, found, need, ready, sh, start, status, stop, submit

SKIPPED = os.environ.get("SKIPPED") == "1"
OLD, NEW = (1, 2, 3, 4), (6, 7, 8, 9)


def enact(*proposal):
    ec("venue", "propose", *proposal)
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late", "--reviewed-at-node")
    submit()


def name_clerks(*some):
    enact("clerks", *[f"n{n}" for n in some])


found(5), ec("venue", "clerks", *[f"n{n}" for n in OLD]), ec("venue", "found")
sh("cp venue.toml own.toml && sed -i s/venue.toml/own.toml/ 5.toml")
start(*OLD, 5), need(ready(*OLD, 5, limit=90) and confirm(5), "a first order"), stop(5)
if SKIPPED:
    name_clerks(1, 2, 5), sh("cp venue.toml own.toml")
for n in NEW:
    enact("add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    sh(rf"sed 's/1\.key/{n}.key/; s/data1/data{n}/; s/1\.sock/{n}.sock/' 1.toml > {n}.toml")
name_clerks(*NEW)
early = () if CONTROL or SKIPPED else (1, 2)
for n in early:
    enact("remove", f"n{n}"), time.sleep(6), stop(n), need(confirm(4, limit=30), "an order after a removal")
start(*NEW), need(ready(*NEW, limit=60), "the new clerks"), time.sleep(8)
for n in sorted({*OLD} - {*early}):
    enact("remove", f"n{n}"), stop(n)
time.sleep(4), need(confirm(6), "an order under the new clerks")
need(all(os.path.exists(f"data{n}/handovers") for n in NEW), "kept handovers"), start(5)
end(not (ready(5, limit=60) and confirm(5)), f"node 5 says {status(5)['health']}")

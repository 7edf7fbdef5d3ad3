#!/usr/bin/env python3
"""removed_clerks.py path/to/evencast: removing clerks that are only cut off forks no tape (bug 38.4).

Nodes 1 to 4 are the clerks, and 5 is a member. Node 1 is cut off from the rest, and gets a roster without
2, 3 and 4. Nodes 1 and 5 are both still members, and must have the same blocks.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from rig import apart, block, ec, leave, need, ready, say, start, status, until

# isort: split
import evencast


def hashes(n):
    count = status(n)["tape"]["next"]
    with evencast.Tape(f"unix:{n}.sock", start=0, silence_limit_s=60) as tape:
        return [it.hash for _, it in zip(range(count), tape, strict=False)]


everyone = (1, 2, 3, 4, 5)
ec("venue", "new", "case")
for n in everyone:
    ec("venue", "add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
ec("venue", "clerks", "n1", "n2", "n3", "n4"), ec("venue", "found")
for n in everyone:
    shutil.copy("venue.toml", f"venue{n}.toml")
    files = "--key-file", f"{n}.key", "--venue-file", f"venue{n}.toml", "--data-dir", f"data{n}"
    ec("config", f"{n}.toml", *files, "--listen", f"unix:/run/w/{n}.sock")
[start(n) for n in everyone], need(ready(*everyone, limit=60), "a cold start")
need(until(lambda: all(status(n)["tape"]["next"] > 8 for n in everyone), 60), "blocks")
block(apart([1], everyone)), time.sleep(1)
[ec("venue", "propose", "remove", f"n{n}") for n in (2, 3, 4)]
ec("venue", "sign", "--key", "venue.toml.key", "--reviewed-at-node")
beside_one = "venue", "submit", "--venue", "venue.toml", "--config", "1.toml"
need(until(lambda: ec(*beside_one, unless="would be lost"), 30), "the removal")
shutil.copy("venue.toml", "venue1.toml")
time.sleep(25)
unlike = [number for number, (a, b) in enumerate(zip(hashes(1), hashes(5), strict=False)) if a != b]
say("nodes 1 and 5 differ in the blocks", unlike), leave(int(bool(unlike)))

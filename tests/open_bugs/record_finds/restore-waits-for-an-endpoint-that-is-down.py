#!/usr/bin/env python3
"""Bug 187.7: `snapshot restore` waits in silence while one endpoint is down, though the archive has it all.

The archive began after block 0, less than 128 blocks ago, and has the snapshot and its attestations. The
endpoints are the archive and a node that has been killed. With CONTROL=1 that node runs.

Not in CI: it has not had 20 runs.
"""

import subprocess
import time
from pathlib import Path

from desk import ARCHIVE, open_venue, start_archive, tcp
from rig import BINARY, CONTROL, end, kill, need, say, until

import evencast  # isort: skip

WAIT_S = 30


def first_at(n):
    try:
        with evencast.Tape(tcp(n), start=0) as tape:
            return next(iter(tape)).number
    except evencast.TooOld as error:
        return error.first


def pass_block_0():
    words = BINARY, "publish", "--api", tcp(2), "--rate", "500"
    subprocess.run(words, input=("x" * 1000 + "\n").encode() * 500, stdout=subprocess.DEVNULL)
    return first_at(1) and first_at(5)


open_venue(5, clerks=(1, 2, 3, 4), small=(1, 5))
need(until(pass_block_0, 60), "tapes that have wrapped")
start_archive(1), time.sleep(2)
block = next(iter(evencast.Tape(tcp(1))))
snapshot = evencast.Snapshot("book", block.number, block.hash, b"state")
Path("archive/snapshots").mkdir(), snapshot.keep("archive/snapshots")
for n in 1, 2:
    with evencast.Publisher(tcp(n)) as publisher:
        publisher.publish(snapshot.attestation)
CONTROL or kill(5)
time.sleep(2), say(f"the archive begins at block {first_at(ARCHIVE)}; the snapshot is of {block.number}")
both = f"{tcp(ARCHIVE)},{tcp(5)}"
source = f"import evencast; assert evencast.Snapshot.restore('book', '{both}'.split(',')).data == b'state'"
runs = {
    "the command": subprocess.Popen([BINARY, "snapshot", "restore", "book", "state", "--api", both]),
    "Python": subprocess.Popen(["python3", "-c", source], cwd=Path(evencast.__file__).parents[1]),
}
until(lambda: all(it.poll() is not None for it in runs.values()), WAIT_S)
say(f"their exit codes within {WAIT_S} s:", codes := {who: it.poll() for who, it in runs.items()})
need(not any(codes.values()), "a restore that fails in no other way")
end(None in codes.values(), "each must give the snapshot")

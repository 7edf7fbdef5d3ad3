"""The engines of series.py, whose state is a checksum of the tape, and the archive for late ones."""

import asyncio
import random
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import evencast

import rig
from series_check import folded
from series_clients import connect, endpoints, label, members, note, over, quiet, tokens
from series_tokens import tables

ATTEST_EVERY_NS = 10 * 10**9
SNAPSHOTS = Path("archive/snapshots")
CONFIG = """version = 1
venue_file = "archive-venue.toml"
data_dir = "archive"
source = [
    { api = "unix:/run/w/1.sock", credential_file = "viewer.token" },
    { api = "unix:/run/w/2.sock", credential_file = "viewer.token" },
]
[api]
listen = ["unix:/run/w/archive.sock"]
credential_file = "all.credential"
"""


def archive(name, out):
    """It is killed now and then. It keeps the first venue file, so it must follow every roster by itself."""
    Path("archive.toml").write_text(CONFIG + tables())
    shutil.copy("venue1.toml", "archive-venue.toml"), SNAPSHOTS.mkdir(parents=True)
    while not over.is_set():
        with open(out / "archive.log", "a") as log:
            run = subprocess.Popen([rig.BINARY, "archive", "--config", "archive.toml"], stderr=log)
        quiet.wait(random.uniform(0.1, 60)) and over.wait()
        assert run.poll() is None, f"the {name} exited with {run.returncode}"
        run.kill(), run.wait()


def after(state, block):
    orders = [
        {"publisher": it.publisher, "sequence": it.sequence, "label": label(it.data), "void": it.void}
        for it in block.orders
    ]
    return folded(state, orders)


def restore(name):
    """The newest attested snapshot, or `None`."""
    snapshot = evencast.Snapshot.restore("series", endpoints("archive"), credential=tokens["viewer"])
    snapshot and note("restored", who=name, number=snapshot.block, state=int(snapshot.data))
    return snapshot


def engine(name, n):
    """It reads with asyncio, and attests. If no source has the next block, it starts from a snapshot."""
    state, start, parent, end, attested = 0, 0, None, 0, None

    async def follow(tape):
        nonlocal state, start, parent, end, attested
        async for block in tape:
            if attested and (others := attested.disputed_in(block)):
                note("disputed", who=name, number=attested.block, members=sorted(others))
            state, start, parent = after(state, block), block.number + 1, block.hash
            if end and end // ATTEST_EVERY_NS < block.end_ns // ATTEST_EVERY_NS and not quiet.is_set():
                attested = evencast.Snapshot("series", block.number, block.hash, b"%d" % state)
                note("state", who=name, number=block.number, state=state), n == 1 and attested.keep(SNAPSHOTS)
                time.time_ns() < block.end_ns + ATTEST_EVERY_NS and publisher.submit(attested.attestation)
            end = block.end_ns

    publisher = connect([n], "engine")
    while n in members and not quiet.wait(0.5):
        terms = {"start": start, "parent": parent, "credential": tokens["engine"]}
        try:
            with evencast.Tape(endpoints(n, "archive"), **terms) as tape:
                asyncio.run(asyncio.wait_for(follow(tape), 30))
        except (evencast.TooOld, evencast.Rejected) as error:
            note("lacked", who=name, number=start, text=repr(error))
            with suppress(OSError, evencast.Rejected):
                if (it := restore(name)) and it.block >= start:
                    state, start, parent, end = int(it.data), it.block + 1, it.hash, 0
        except OSError:
            pass
    publisher.close()


def late_engine(name):
    """It starts from a snapshot again and again, and goes on for a few blocks at any node or the archive."""
    while not quiet.wait(random.uniform(0, 15)):
        try:
            if not (snapshot := restore(name)):
                continue
            state, homes = int(snapshot.data), endpoints(random.choice(members), "archive")
            terms = {"start": snapshot.block + 1, "parent": snapshot.hash, "credential": tokens["viewer"]}
            with evencast.Tape(homes, **terms) as tape:
                for block in [tape.receive(1) for _ in range(20)]:
                    if isinstance(block, evencast.Block):
                        note("state", who=name, number=block.number, state=(state := after(state, block)))
        except (OSError, evencast.EvencastError) as error:
            note("lacked", who=name, text=repr(error))


def read_rosters(name, newest):
    for n in members:
        for number in range(1, newest + 1):
            roster = evencast.fetch_roster(number, endpoints(n), credential=tokens["viewer"])
            seats = [[it.id, it.firm, it.keys] for it in roster.members]
            note("roster", who=name, node=n, number=number, members=seats)

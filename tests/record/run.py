"""The options of one run of load.py, and the files of its record."""

import json
import random
import sys
import time
from pathlib import Path

from rig import (
    BINARY,
    CALLED_FROM,
)

ALL = "kill,term,blackout,rolling,pause,isolate,split,oneway,loss,wipe,strand,backup,restore"
ALL += ",rotate,revoke,join,leave"
ALL += ",disk,power-cut,starve,reseed,hidden-key"
ALL += ",unreadable,damage,hot-backup,stale"
TAPE = "clerks,handover,handover,spoil-tape,spoil-tape,spoil-tape,power-cut,power-cut,all-apart,revive,move"
OPTIONS = {
    "seed": "1",
    "delay": "0",
    "nodes": "7",
    "seconds": "60",
    "rate": "1500",
    "mib": "1024",
    "settle": "90",
    "keeper": "0",
    "faults": "ALL",
    "script": "",
    "clients": "all",
    "tape_wait": "0",
    "overlap": "0",
    "clerks": "0",
    "least_clerks": "1",
    "writers": "0",
    "archive": "0",
    "auction": "0",
    "threads": "0",
    "old": "",
    "command": BINARY,
} | dict(it.split("=") for it in sys.argv[3:])
OUT, N, RATE, rng = (
    Path(CALLED_FROM, sys.argv[2]),
    int(OPTIONS["nodes"]),
    float(OPTIONS["rate"]),
    random.Random(OPTIONS["seed"]),
)
KINDS = OPTIONS["faults"].replace("ALL", ALL).replace("TAPE", TAPE).split(",")
KEEPER, THREADS = int(OPTIONS["keeper"]), int(OPTIONS["threads"])
OUT.mkdir(parents=True, exist_ok=True), [it.unlink() for it in OUT.iterdir()]
now = time.monotonic


def recorder(name, buffering=-1):
    file = open(OUT / f"{name}.jsonl", "w", buffering)  # noqa: SIM115

    def note(*row, at=None):
        file.write(json.dumps([round(at or now(), 4), *row], separators=(",", ":")) + "\n")

    note.file = file
    return note

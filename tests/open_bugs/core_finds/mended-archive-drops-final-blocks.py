#!/usr/bin/env python3
"""Bug 117.2: after a restart of the tape, mending an archive drops blocks that still stand.

With CONTROL=1 the archive is stopped before it gets a block that is given up, so it needs no mending.

Not in CI: it has not yet had its 20 runs.
"""

import subprocess
import time
from pathlib import Path

import rig
from rig import BINARY, CONTROL, confirm, ec, need, status, until

API = "unix:/run/w/archive.sock"


def start_archive():
    with open("archive.log", "a") as log:
        rig.nodes["archive"] = subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=log)
    need(until(lambda: status("archive").get("next"), 30), "the archive's first block")


def ask(*words):
    return subprocess.run([BINARY, *words, "--api", API], capture_output=True, text=True, timeout=30)


def has_the_old_order():
    return "old order" in ask("tape", "--from", "0", "--count", "1").stdout


ec("venue", "new", "case")
for n in range(1, 6):
    rig.admit(n, mib=1)
ec("venue", "clerks", "n1", "n2", "n3", "n4"), ec("venue", "found"), rig.start(1, 2, 3, 4, 5)
need(rig.ready(1, 2, 3, 4, 5, limit=90), "a start")
Path("archive.toml").write_text(
    'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n'
    '[[source]]\napi = "unix:/run/w/1.sock"\n[[source]]\napi = "unix:/run/w/5.sock"\n'
    f'[api]\nlisten = ["{API}"]\n'
)
start_archive()
need(confirm(5, b"old order"), "a confirmed order")
after_it = status(5)["tape"]["next"]
load = f"yes {'x' * 4000} | head -n 100 | {BINARY} publish --api unix:/run/w/5.sock --rate 200 >/dev/null"
need(until(lambda: rig.sh(load) or status(5)["tape"]["first"] > after_it, 120), "a tape that has wrapped")
need(has_the_old_order(), "an archive with the old order")

if CONTROL:
    rig.stop("archive")
time.sleep(1), rig.block(rig.apart([5], [1, 2, 3, 4]))
need(confirm(1, b"given up"), "a later block")
time.sleep(1), rig.kill(1, 2, 3, 4), rig.block()
tape = status(5)["tape"]
ec("venue", "propose", "clerks", "n5")
for n in range(1, 5):
    ec("venue", "propose", "remove", f"n{n}")
ec("venue", "propose", "restart-tape", tape["next"], tape["hash"])
ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit")
need(confirm(5, b"new order", limit=30), "a restarted tape")

if not CONTROL:
    need(until(lambda: "move away its newest files" in ask("status").stdout, 30), "the archive's advice")
    rig.stop("archive")
    for file in sorted(Path("archive/blocks").glob("*.tape"), reverse=True):
        file.rename(file.name)
        if int(file.name[:20]) <= tape["next"]:
            break
start_archive(), time.sleep(8)
seen, code = status("archive"), ask("status").returncode
rig.end(
    not has_the_old_order(),
    f"the archive begins at block {seen['first']} and misses {seen['missing']}, and status exits with {code}",
)

#!/usr/bin/env python3
"""few_clerks.py path/to/evencast SEED [CLERKS MEMBERS STEP...]

A few clerks lose keys, disks and seats within seconds. Every member then runs, with the newest venue file.
The venue must go on, by itself or after a restart of the tape that it asks for, and must keep every confirmed
order.
"""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
import rig
from rig import ec, nodes, status

rng = random.Random(sys.argv[2])
count = int(sys.argv[3]) if sys.argv[3:] else rng.choice((1, 2, 3, 3, 4, 4, 4, 4, 5, 5, 6, 7))
size = int(sys.argv[4]) if sys.argv[4:] else max(2, count + rng.choice((0, 1, 2, 3)))
members, clerks, confirmed, played = [*range(1, size + 1)], [*range(1, count + 1)], {}, []
KINDS = [
    "down",
    "down",
    "cut",
    "wipe",
    "wipe",
    "wipe",
    "wipe",
    "restore",
    "restore",
    "revoke",
    "revoke",
    "revoke",
    "revoke",
    "remove",
    "clerks",
    "clerks",
    "up",
    "rekey",
]


def hand_out(*some):
    for n in some:
        shutil.copy("venue.toml", "next.toml"), os.rename("next.toml", f"venue{n}.toml")


def enact(*words):
    if ec("venue", "propose", *words, unless="this would change nothing") is not None:
        (
            ec("venue", "sign", "--key", "venue.toml.key", "--accept-late", "--reviewed-at-node"),
            rig.submit(),
            hand_out(*members),
        )


def down(n):
    n in nodes and (rig.kill(n), nodes.pop(n))


def up(*some):
    rig.start(*[n for n in some if n not in nodes])


def play(step):
    kind, _, some = step.partition(":")
    n = (some := [int(it) for it in some.split(",") if it] or [0])[0]
    if kind == "down":
        down(n)
    elif kind == "up":
        up(*(some if n else members))
    elif kind in ("wipe", "restore"):
        (
            down(n),
            shutil.rmtree(f"data{n}", ignore_errors=True),
            kind == "restore" and shutil.copytree(f"backup{n}", f"data{n}"),
            up(n),
        )
    elif kind == "revoke":
        enact("revoke", f"n{n}", ec("keygen", "new.key")), down(n), os.rename("new.key", f"{n}.key"), up(n)
    elif kind == "rekey":
        ec(*(rekey := ("venue", "rekey", "--config", f"{n}.toml"))), enact("requests", f"n{n}-rekey.request")
        down(n), ec(*rekey, "--finish"), up(n), time.sleep(1), enact("requests", f"n{n}-rekey-finish.request")
        rig.sh("rm *.request")
    elif kind == "remove":
        members.remove(n), enact("remove", f"n{n}"), down(n)
    elif kind == "clerks":
        clerks[:] = some
        enact("clerks", *[f"n{it}" for it in some])
    elif kind in ("cut", "heal"):
        rig.block(rig.apart(some, {*range(1, size + 1)} - {*some}) if n else ())
    elif kind == "wait":
        time.sleep(n / 10)


def draw():
    keeper = rng.choice(members)  # it keeps its disk, so some node holds the tape
    for kind in rng.choices(KINDS, k=rng.randint(4, 8)):
        n = rng.choice([it for it in clerks if it in members] * 3 + members)
        if kind in ("wipe", "restore", "remove") and n == keeper or kind == "remove" and len(members) < 3:
            continue
        if kind == "remove" and {*clerks} & {*members} == {n}:
            continue
        some = {
            "clerks": rng.sample(members, rng.randint(1, len(members))),
            "up": [],
            "heal": [],
            "wait": [20],
        }
        yield f"{kind}:{','.join(map(str, some.get(kind, [n])))}"
        yield f"wait:{rng.choice((0, 0, 0, 1, 3, 6, 15))}"


def trade(n):
    for call in range(2000):
        with contextlib.suppress(OSError):
            if (it := rig.publish(n, f"{n}/{call}".encode(), limit=2)) and it[0] == "confirmed":
                confirmed[f"{n}/{call}"] = it[2], time.time()
        time.sleep(0.1)


def goes_on(since):
    return all(
        any(k.startswith(f"{n}/") and at > since + 0.1 for k, (_, at) in [*confirmed.items()])
        for n in members
    )


def tapes():
    return [status(n).get("tape") or {"next": 0, "needs_restart": False} for n in members]


ec("venue", "new", "case")
for n in members:
    (
        rig.admit(n),
        Path(f"{n}.toml").write_text(Path(f"{n}.toml").read_text().replace("venue.toml", f"venue{n}.toml")),
    )
ec("venue", "clerks", *[f"n{n}" for n in clerks]), ec("venue", "found"), hand_out(*members)
rig.start(*members, EVENCAST_FOUND="1"), rig.need(rig.ready(*members), "a cold start")
[threading.Thread(target=trade, args=(n,), daemon=True).start() for n in members], time.sleep(1)
rig.pause(*members), time.sleep(0.05), [shutil.copytree(f"data{n}", f"backup{n}") for n in members]
rig.resume(*members), time.sleep(2)
for step in sys.argv[5:] or draw():
    played.append(step), play(step)
rig.block(), up(*members), time.sleep(0.5)
began, how, LIMIT = time.time(), "by itself", float(os.environ.get("LIMIT", 35))
story = f"seed {sys.argv[2]}: {count} {size} {' '.join(played)}"
while not goes_on(began) and time.time() < began + LIMIT:
    if time.sleep(0.2) or any(it["needs_restart"] for it in tapes()) and how == "by itself":
        time.sleep(float(os.environ.get("LINGER", 3)))
        os.environ.get("LINGER") and [print("   ", n, status(n)["tape"]) for n in members]
        if asking := [it for it in tapes() if it["needs_restart"]]:
            last, how, began = (
                max(asking, key=lambda it: it["next"]),
                "after a restart of the tape",
                time.time(),
            )
            enact("restart-tape", *last["stopped_because"].split("restart-tape ")[1].split("`")[0].split())
took = time.time() - began
if not goes_on(began):
    for n in members:
        it = status(n)
        tape = {
            k: v
            for k, v in (it.get("tape") or {}).items()
            if k in ["next", "clerks", "clerks_down", "stopped_because", "clerk"]
        }
        print("   ", n, it["health"]["refusal"], it.get("roster_number"), tape)
    rig.end(True, f"STALL {how}, {story}")
told, last = dict(confirmed), max(it["next"] for it in tapes()) + 3
words = ["timeout", "30", rig.BINARY, "tape", "--from", "0", "--to", str(last), "--api"]
copies = [subprocess.run([*words, f"unix:{n}.sock"], capture_output=True, text=True) for n in members]
taped = {
    row[4]: int(row[2]) for row in map(str.split, max((it.stdout for it in copies), key=len).splitlines())
}
if missing := [k for k, (number, _) in told.items() if taped.get(k) != number]:
    some = [(k, told[k][0], taped.get(k), round(told[k][1] - began, 1)) for k in missing[:5]]
    rig.end(True, f"LOST {some} {how}, {story}")
if len({it.stdout for it in copies}) > 1 or any(it.returncode for it in copies):
    rig.end(True, f"TAPES DIFFER {[(len(it.stdout), it.stderr[-90:]) for it in copies]} {how}, {story}")
rig.end(False, f"it went on in {took:.1f} s {how}, with {len(told)} orders, {story}")

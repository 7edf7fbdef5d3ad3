#!/usr/bin/env python3
"""peak.py path/to/evencast OUT [option=value ...]

Plays faults at the brief's 20,000 orders a second, or in an overload. The clients are the commands, since
Python could not keep up. peak_check.py judges what they printed, and OUT gets the nodes' logs.
"""

import itertools
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import rig
from disks import drop_unsynced
from peak_check import judge, plant
from rig import BINARY, ec, nodes, say, status, until

OPTIONS = {
    "seed": "1",
    "nodes": "5",
    "seconds": "90",
    "rate": "20000",
    "bytes": "40",
    "mib": "1024",
    "delay": "0",
}
OPTIONS |= {
    "faults": "kill,blackout,power,pause,cut,loss,wipe,log,revoke,clerks,slow",
    "threads": "2",
    "plant": "",
}
OPTIONS |= dict(it.split("=") for it in sys.argv[3:])
OUT, rng, members = (
    Path(rig.CALLED_FROM, sys.argv[2]),
    random.Random(OPTIONS["seed"]),
    [*range(1, int(OPTIONS["nodes"]) + 1)],
)
OUT.mkdir(parents=True, exist_ok=True)
SECONDS, running, waits, lost = float(OPTIONS["seconds"]), [], [], set()


def run(out, n, *words, **more):
    words = [BINARY, *map(str, words), "--api", f"unix:{n}.sock"]
    return subprocess.Popen(words, stdout=open(out, "ab"), stderr=open(OUT / "clients.log", "ab"), **more)


def start(*some, **env):
    [rig.start(n, **rig.host(n), **env) for n in some]


def hand_out(*some):
    for n in some:
        shutil.copy("venue.toml", "next.toml"), os.rename("next.toml", f"venue{n}.toml")


def enact(*words):
    if ec("venue", "propose", *words, unless="this would change nothing") is not None:
        (
            ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"),
            ec("venue", "submit"),
            hand_out(*members),
        )


def subscribe(name, n):
    return run(
        os.devnull, n, "subscribe", "--from", "beginning", "--cursor", f"cursor-{name}", "--output", name
    )


def roam():
    global roamer
    roamer.kill(), roamer.wait()
    roamer = subscribe("shown-roamer", rng.choice(members))


def play(kind, n):
    few = [*{n, *rng.sample(members, rng.randint(0, len(members) // 2))}]
    say(kind, n, few)
    if kind in ("kill", "blackout"):
        rig.kill(*(few := members if kind == "blackout" else few)), time.sleep(rng.uniform(0, 3)), start(*few)
    elif kind == "power":
        few = rng.choice((few, members))
        (
            [rig.host(it, disk=rng.choice(("sound", "sync-hangs"))) for it in few],
            time.sleep(rng.uniform(0.02, 0.6)),
        )
        rig.kill(*few), [(drop_unsynced(it, rng), rig.host(it, disk="sound")) for it in few], start(*few)
    elif kind == "pause":
        rig.pause(*few), time.sleep(rng.uniform(0.3, 7)), rig.resume(*few)
    elif kind == "slow":
        [rig.host(it, disk=rng.choice(("slow", "full", "hung"))) for it in few], time.sleep(rng.uniform(1, 7))
        [rig.host(it, disk="sound") for it in few]
    elif kind in ("cut", "loss"):
        rig.block(rig.apart(few, {*members} - {*few})) if kind == "cut" else rig.block(
            loss=rng.choice((5, 20))
        )
        time.sleep(rng.uniform(1, 7)), rig.block()
    elif kind in ("wipe", "log"):
        rig.kill(n), shutil.rmtree(f"data{n}" + "/log" * (kind == "log")), lost.add(n), start(n)
    elif kind == "revoke":
        enact("revoke", f"n{n}", ec("keygen", "new.key")), time.sleep(rng.uniform(0, 3))
        rig.kill(n), os.rename("new.key", f"{n}.key"), start(n)
    elif kind == "clerks":
        enact("clerks", *[f"n{it}" for it in rng.sample(members, rng.randint(4, len(members)))])
    elif kind in ("backlog", "outage"):  # the publishers, or all, have no quorum for a while
        side = [1, 2] if kind == "backlog" else members
        rig.block(rig.apart(side, members if kind == "outage" else members[2:]))
        time.sleep(rng.uniform(5, float(OPTIONS.get("longest", 25)))), rig.block()
        for _ in range(rng.choice((1, 3))):
            time.sleep(rng.uniform(0, 1.5)), play(rng.choice(("kill", "power", "power")), rng.choice(members))
    elif kind == "away":
        rig.kill(n := members[-1]), time.sleep(30), start(n)
    elif kind == "calm":
        time.sleep(10)


def is_well(n):
    it = status(n)
    return not it["health"]["refusal"] and it["health"]["caught_up"] and it["health"]["confirming"]


ec("venue", "new", "case")
for n in members:
    ec("venue", "add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    Path(f"{n}.log").symlink_to(OUT / f"{n}.log")
    Path(f"{n}.toml").write_text(
        f'version = 1\nkey_file = "{n}.key"\nvenue_file = "venue{n}.toml"\ndata_dir = "data{n}"\n[api]\n'
        f'listen = ["unix:/run/w/{n}.sock"]\n[log]\nretention_mib = {OPTIONS["mib"]}\n'
        f"[sender]\nthreads = {OPTIONS['threads']}\n"
    )
ec("venue", "found"), hand_out(*members)
if most_s := float(OPTIONS["delay"]) / 1000:
    rig.delay_links(lambda a, b: most_s * abs(a - b) / (len(members) - 1))
start(*members, EVENCAST_FOUND="1"), rig.need(rig.ready(*members), "a cold start")
readers = [subscribe(f"shown-{n}", n) for n in members[1:3]] + [run("tape-live", 1, "tape", "--from", 0)]
roamer, traders = subscribe("shown-roamer", 1), {}
for name, n, share, more in (
    ("a", 1, 0.5, ""),
    ("b", 2, 0.3, ""),
    ("c", 3, 0.19, "--fail-fast"),
    ("d", 1, 0.01, ""),
):
    rate, pad = int(float(OPTIONS["rate"]) * share), "x" * (int(OPTIONS["bytes"]) - 9)
    Path(name).write_text("".join(f"{name}{i:08}{pad}\n" for i in range(int(rate * SECONDS))))
    more += " --expires-in 2" * (name == "d") + f" --rate {rate} --timeout {10 if name == 'b' else 60}"
    with open(name) as lines:
        traders[name] = run(f"told-{name}-{n}", n, "publish", "--json", *more.split(), stdin=lines)
stop_at, script = time.time() + SECONDS, itertools.cycle(OPTIONS.get("script", "").split(","))
while time.sleep(rng.uniform(1, 4)) or time.time() < stop_at:
    play(kind := next(script) or rng.choice(OPTIONS["faults"].split(",")), rng.choice(members))
    began, blocks = time.time(), max((status(n).get("tape") or {}).get("next", 0) for n in members)
    is_back = until(
        lambda blocks=blocks: all(is_well(n) and status(n)["tape"]["next"] > blocks + 2 for n in members), 90
    )
    waits.append((round(time.time() - began, 1), kind, bool(is_back))), say("  recovered:", waits[-1]), roam()
    is_back or [say(n, status(n)["health"], status(n).get("tape")) for n in members]
until(lambda: all(it.poll() is not None for it in traders.values()), 20)
[it.terminate() for it in traders.values()], say("traders:", {k: it.wait() for k, it in traders.items()})
until(lambda: all(map(is_well, members)), 60), time.sleep(6)
last = max(status(n)["tape"]["next"] for n in members)
for n in members:
    say("tape at", n, run(f"tape-{n}", n, "tape", "--from", 0, "--to", last).wait(200))
run("shown-replay", members[-1], "subscribe", "--from", "beginning", "--until-live", "--json").wait(200)
died = [n for n, it in nodes.items() if it.poll() is not None] + [
    it.args for it in readers if it.poll() is not None
]
roam(), time.sleep(8), [it.terminate() for it in (*readers, roamer)], time.sleep(1), rig.kill(*nodes)
say("recoveries:", sorted(waits), "ended by themselves:", died)
is_broken = judge(Path(), int(OPTIONS["mib"]) < 1024) or died or not all(it[2] for it in waits)
OPTIONS["plant"] and plant(Path())
rig.leave(int(bool(is_broken)))

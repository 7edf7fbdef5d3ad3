#!/usr/bin/env python3
"""load.py path/to/evencast OUT [option=value ...]

Runs a venue under uneven load and drawn faults, records in OUT all that clients sent and got, and has
check.py judge it. See README.md.
"""

import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import (
    TESTS,
    delay_links,
    ec,
    is_ready,
    kill,
    leave,
    need,
    nodes,
    ready,
    say,
    status,
    until,
)

# isort: split
from archive import keep_archive
from clients import any_member, command_reader, kids, last_replay, library_reader, serve, spawn
from faults import (
    admit,
    change,
    come_back,
    fault,
    hand_out,
    log,
    look,
    members,
    named_clerks,
    nap,
    play,
    restart_if_asked,
    up,
)
from run import KINDS, OPTIONS, OUT, now, recorder, rng
from tape_readers import command_tape, library_tape, prove, replay_tape, tip, web_tape
from wires import change_wire
from writers import rival, watcher


def tape_goes_on(after, limit):
    """Every node must get blocks that no node had when the fault ended. The last block is then proved."""
    began = now()
    # After a power cut no node answers at first, and any old block would pass for a new one.
    until(lambda: look() or all(tip(n) is not None for n in members), limit)
    newest = max(tip(n) or 0 for n in members) + 2
    stuck = []
    for n in members:
        has_it = until(
            lambda n=n: look() or restart_if_asked() or (tip(n) or 0) > newest, began + limit - now()
        )
        log("goes-on", after, n, now() - began if has_it else None)
        if not has_it:
            stuck.append(n), say(f"node {n} is at block {tip(n)}, short of {newest}:", status(n).get("tape"))
            log("stuck", n, status(n))
    if stuck and not (OUT / "stall.tar").exists():  # the venue's files, from which to start it again
        subprocess.run(f"tar cf '{OUT}/stall.tar' data* *.toml *.key 2> /dev/null", shell=True)
        subprocess.run(f"ps -eLo pid,stat,pcpu,wchan:20,comm,args > '{OUT}/stall-threads.txt'", shell=True)
    say(f"waited {now() - began:.1f} s for the tape")
    if not stuck and (last := tip(n)):
        log("proof", n, last - 1, *prove(n, last - 1))
    return not stuck


ec("venue", "new", "case")
for n in members:
    admit(n, lambda *words: ec("venue", *words))
if clerks := members[: int(OPTIONS["clerks"])]:
    named_clerks[:] = clerks
    ec("venue", "clerks", *[f"n{it}" for it in clerks])
ec("venue", "found")
if step_ms := int(OPTIONS["auction"]):
    ec("venue", "export", "--editable", rules := Path("rules.toml"))
    text = rules.read_text()
    text = text if "[tape]" in text else text.replace("[rules]", "[tape]\n[rules]")
    rules.write_text(text.replace("[tape]", f"[tape]\nauction_ms = {step_ms}")), change("from", str(rules))
if has_writers := OPTIONS["writers"] == "1":
    change("firm", "n1", "n2")
hand_out(*members)
if most_s := float(OPTIONS["delay"]) / 1000:  # nodes lie on a line, and one datagram in fifty is overtaken
    places, jitter = [rng.choice((0, 0.01, 0.3, 0.5, 1)) * most_s for _ in range(256)], random.Random(1)
    delay_links(lambda a, b: abs(places[a] - places[b]) + (0.005 if jitter.random() < 0.02 else 0))
up(*members, EVENCAST_FOUND="1")  # the copies of the venue file have no permit
need(ready(*members), "a cold start")
log("options", OPTIONS), log("wall", time.time() - now())
for n in members:
    serve(n, {1: 0.6, 2: 0.25, 3: 0.1}.get(n, 0.005))
if OPTIONS["clients"] == "all":
    for i in (1, 2):
        spawn("reader", f"reader-roaming-{i}", library_reader, None)
    spawn("reader", "reader-roaming-command", command_reader, "cursor", None)
spawn("reader", "tape-roaming", library_tape, any_member)
spawn("reader", "tape-web", web_tape, 1), spawn("reader", "tape-command", command_tape, members[:2][-1])
if OPTIONS["archive"] == "1":
    spawn("reader", "archive", keep_archive)
    spawn("reader", "tape-archive", library_tape, lambda _: "archive")
for name in ("first", "standby", "standby2") if has_writers else ():
    spawn("trader", f"writer-{name}", rival, name, name != "first")
for n in members if has_writers else ():
    spawn("reader", f"watcher-{n}", watcher, n)
stop_at, script = now() + float(OPTIONS["seconds"]), OPTIONS["script"].split(",")
stalls = 0
while script if OPTIONS["script"] else now() < stop_at:
    nap(0, 1.5), look(), come_back(now())
    if kind := script.pop(0) if OPTIONS["script"] else rng.choice(KINDS):
        change_wire() if kind == "wire" else play(kind)
    if (limit := float(OPTIONS["tape_wait"])) and rng.random() >= float(OPTIONS["overlap"]):
        stalls = 0 if tape_goes_on(kind, limit) else stalls + 1
    if stalls == 3:
        break
look(), come_back(1e18), fault("calm")
fault("recovered", bool(ready(*members, limit=float(OPTIONS["settle"]))))
time.sleep(1), Path("quiet").touch()
until(
    lambda: (
        not (
            kids.update(trader=[it for it in kids["trader"] if not os.waitpid(it, os.WNOHANG)[0]])
            or kids["trader"]
        )
    ),
    30,
)
time.sleep(3)
until(lambda: all(is_ready(n) and status(n)["health"]["confirming"] for n in members), 20), look()
for n in members:
    log("health", n, status(n)["health"])
tape_goes_on("calm", float(OPTIONS["settle"]))
log(
    "end", end := max(tip(n) or 0 for n in members), max(status(n).get("roster_number") or 0 for n in members)
)
for n in members:
    spawn("replay", f"tape-replay-{n}", replay_tape, n, end)
time.sleep(6), [os.waitpid(it, 0) for it in kids["replay"]]
Path("over").touch(), log("members", members)
for pid in kids["trader"] + kids["reader"]:
    os.waitpid(pid, 0)
for n in members:
    last_replay(note := recorder(f"reader-replay-{n}"), n)
    note.file.close(), (OUT / f"status-{n}.json").write_text(json.dumps(status(n)))
say("recorded"), kill(*nodes)
names = ["check_writers.py"] if has_writers else ["check_tape.py", "check.py"]
judges = [subprocess.Popen([sys.executable, TESTS / "record" / it, OUT]) for it in names]
leave(max(abs(it.wait()) for it in judges))

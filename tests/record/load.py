#!/usr/bin/env python3
"""load.py path/to/evencast OUT [option=value ...]

Runs a venue under uneven load and drawn faults, records in OUT all that clients sent and got, and has
check.py judge it. See README.md.
"""

import collections
import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import time
import traceback
import zlib
from pathlib import Path

sys.dont_write_bytecode = True
from rig import (
    BINARY,
    CALLED_FROM,
    HERE,
    Link,
    WebLink,
    apart,
    block,
    delay_links,
    ec,
    from_json,
    host,
    is_ready,
    kill,
    leave,
    need,
    new_id,
    nodes,
    one_way,
    pause,
    ready,
    resume,
    say,
    start,
    status,
    until,
    wipe,
)

# isort: split
import evencast

ALL = "kill,term,blackout,rolling,pause,isolate,split,oneway,loss,wipe,strand,backup,restore"
ALL += ",rotate,revoke,join,leave"
ALL += ",disk,power-cut,starve,reseed,hidden-key"
ALL += ",unreadable,damage,hot-backup"  # and revive, away, clock, long-split
OPTIONS = {
    "seed": "1",
    "signed": "0",
    "delay": "0",
    "nodes": "7",
    "seconds": "60",
    "rate": "1500",
    "mib": "1024",
    "settle": "90",
    "faults": ALL,
} | dict(it.split("=") for it in sys.argv[3:])
OUT, N, RATE, rng = (
    Path(CALLED_FROM, sys.argv[2]),
    int(OPTIONS["nodes"]),
    float(OPTIONS["rate"]),
    random.Random(OPTIONS["seed"]),
)
OUT.mkdir(parents=True, exist_ok=True), [it.unlink() for it in OUT.iterdir()]
now, members, kids = time.monotonic, list(range(1, N + 1)), {"trader": [], "reader": []}


def is_set(flag):
    return os.path.exists(flag)


def recorder(name, buffering=-1):
    file = open(OUT / f"{name}.jsonl", "w", buffering)  # noqa: SIM115

    def note(*row, at=None):
        file.write(json.dumps([round(at or now(), 4), *row], separators=(",", ":")) + "\n")

    note.file = file
    return note


def spawn(group, name, work, *args):
    if pid := os.fork():
        return kids[group].append(pid)
    note = recorder(name)
    try:
        work(note, random.Random(name + OPTIONS["seed"]), *args)
    except BaseException:
        note("crashed", traceback.format_exc())
    note.file.close(), os._exit(0)


def body(r):
    return r.randbytes(
        r.choice((0, 40, 40, 40, 100, 100, 100, 100, 300)) if r.random() < 0.985 else r.choice((1200, 4096))
    )


def mark(data):
    return len(data) << 32 | zlib.crc32(data)


def pace(r, rate):
    """How many orders are due: a steady rate, and now and then a pipelined burst."""
    last, owed = now(), 0.0
    while True:
        step, last = min(now() - last, 0.05), now()
        owed += step * rate + (r.choice((5, 20, rate / 5)) if r.random() < step / 2 else 0)
        yield int(owed)
        owed -= int(owed)


def wire_trader(note, r, n, rate, connect):
    """Follows docs/client-api.md. It retries four orders in five, repeats confirmed ones, reuses ids and
    sends too much."""
    link, heard, due, pending, done = None, 0, pace(r, rate), {}, collections.deque(maxlen=3000)

    def send(id_, data, why):
        note("send", n, id_, mark(data), why), link.send(id_, data)

    swept = 0
    while (pending or not is_set("quiet")) and not is_set("over") and not is_set(f"left{n}"):
        try:
            if not link:
                link, heard = connect(n), now()
                note("connected", n)
            for _ in range(0 if is_set("quiet") or len(pending) > 20000 else next(due)):
                pending[id_ := new_id()] = {"data": body(r), "born": now(), "tries": 1, "out": True}
                send(id_, pending[id_]["data"], "new")
            if now() > swept + 0.2:
                swept = now()
                for id_, it in list(pending.items()):
                    if now() > it["born"] + 70 or (not it["out"] and id_ < "3" and not is_set("quiet")):
                        note("outcome", n, id_, "unknown"), pending.pop(id_)
                    elif not it["out"]:
                        it.update(out=True, tries=it["tries"] + 1), send(id_, it["data"], "retry")
                if done and now() < (old := r.choice(done))[2] + 60 and not is_set("quiet"):
                    if r.random() < 0.8:
                        send(old[0], old[1], "repeat")
                    elif r.random() < 0.5:
                        done.remove(old), send(old[0], old[1][:4000] + b"!", "reuse")
                    else:
                        send(new_id(), bytes(4097), "large")
            for message in link.read(0.004):
                heard = now()
                if message[0] not in ("accepted", "confirmed", "refused"):
                    continue
                note(message[0], n, *message[1:])
                if not (it := pending.get(id_ := message[1])):
                    continue
                if message[0] == "confirmed":
                    done.append((id_, it["data"], it["born"])), pending.pop(id_)
                elif message[0] == "refused" and it["tries"] == 1:
                    note("outcome", n, id_, "refused"), pending.pop(id_)
                elif message[0] == "refused":
                    it["out"] = False
            if now() > heard + 3:
                raise ConnectionError("silence")
        except OSError:
            link = link and link.socket.close()
            for it in pending.values():
                it["out"] = False
            time.sleep(0.1)


def library_trader(note, r, n, rate):
    while True:
        try:
            publisher = evencast.Publisher(f"unix:{n}.sock")
            break
        except OSError:
            time.sleep(0.1)
    due, pending = pace(r, rate), []
    while (pending or not is_set("quiet")) and not is_set("over") and not is_set(f"left{n}"):
        for _ in range(0 if is_set("quiet") else next(due)):
            note("send", n, id_ := new_id(), mark(data := body(r)), "new")
            pending.append(
                (id_, data, now(), publisher.submit(data, id=int(id_, 16), timeout_s=r.choice((1, 5, 30))))
            )
        time.sleep(0.01)
        waiting, pending = pending, []
        for id_, data, born, order in waiting:
            if not order.done():
                pending.append((id_, data, born, order))
                continue
            try:
                note("confirmed", n, id_, order.confirmed())
            except (evencast.Refused, evencast.NotSent):
                note("outcome", n, id_, "refused")
            except evencast.OutcomeUnknown:
                if now() > born + 60:
                    note("outcome", n, id_, "unknown")
                    continue
                note("send", n, id_, mark(data), "retry")
                pending.append((id_, data, born, publisher.submit(data, retry_of=int(id_, 16), timeout_s=10)))


def library_reader(note, r, home):
    """From the beginning. With no home it moves to another node every few seconds, by its whole saved
    cursor."""
    saved = "beginning"
    while not is_set("over"):
        n = home or any_member(r)
        try:
            reader = evencast.Subscriber(f"unix:{n}.sock", start=saved)
        except OSError:
            time.sleep(0.1)
            continue
        note("at", n)
        move_at, looked = now() + (1e9 if home else r.uniform(0.5, 5)), 0
        while now() < move_at:
            e = reader.receive(0.2)
            if isinstance(e, evencast.Order):
                if e.repeat:
                    note("repeat", e.publisher, e.sequence)
                note(
                    "order",
                    e.publisher,
                    e.sequence,
                    f"{e.id:032x}",
                    mark(e.data),
                    e.instant_ns,
                    e.arrived_ns,
                    e.arrival,
                )
            elif isinstance(e, (evencast.Gap, evencast.Abandoned)):
                note(type(e).__name__.lower(), e.publisher, e.start, e.end)
            elif isinstance(e, evencast.Restart):
                note("restart", e.publisher, e.next)
            elif isinstance(e, evencast.KeyReplaced):
                note("key_replaced", e.publisher, e.next, e.roster)
            elif isinstance(e, evencast.Fork):
                note("fork", e.publisher, e.equivocated)
            elif isinstance(e, (evencast.Live, evencast.Disconnected)):
                note(type(e).__name__.lower())
            if now() > looked + 0.2 and (looked := now()) and is_set("over"):
                break
        saved = json.loads(json.dumps(reader.save()))
        reader.close()


def note_message(note, m):
    note(*m[:4], mark(m[4]), *m[5:]) if m[0] == "order" else note(*m)


def wire_reader(note, r, n, connect):
    """Each connection subscribes from now, and every frame is recorded."""
    while not is_set("over"):
        try:
            link = connect(n, "now")
            note("at", n)
            while not is_set("over"):
                [note_message(note, it) for it in link.read(0.2)]
        except OSError:
            time.sleep(0.1)


def any_member(r):
    return r.choice([int(it[6:]) for it in os.listdir() if it.startswith("member")])


def command(n, *words, **more):
    words = [BINARY, *words, "--json", "--api", f"unix:{n}.sock"]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, **more)


def command_trader(note, r, n):
    """`evencast publish`, with a few hundred lines each time. It tells an order's id only with the
    outcome."""
    while not is_set("quiet") and not is_set(f"left{n}"):
        lines, began = [new_id().encode() for _ in range(r.choice((1, 50, 300)))], now()
        timeout = r.choice((1, 5, 20))
        run = command(n, "publish", "--rate", "200", "--timeout", str(timeout), stdin=subprocess.PIPE)
        outcomes = [json.loads(it) for it in run.communicate(b"\n".join(lines) + b"\n")[0].splitlines()]
        for line, it in zip(lines, outcomes, strict=False):
            note("send", n, it["id"], mark(line), "new", at=began)
            if it["type"] == "confirmed":
                note("confirmed", n, it["id"], it["sequence"])
            else:
                note("outcome", n, it["id"], "unknown" if it["type"] == "unknown" else "refused", timeout)
        note("exit", n, run.returncode, sorted({it["type"] for it in outcomes}), len(lines), len(outcomes))
        time.sleep(0.2)


def command_reader(note, r, name, home):
    """`evencast subscribe --cursor`. It is stopped every few seconds, and with no home it resumes at
    another node."""
    while not is_set("over"):
        note("at", n := home or any_member(r))
        run, rest, move_at = (
            command(n, "subscribe", "--from", "beginning", "--cursor", name),
            b"",
            now() + r.uniform(2, 12),
        )
        while True:
            if move_at and (now() > move_at or is_set("over")):
                move_at = run.terminate()
            if not select.select([run.stdout], [], [], 0.2)[0]:
                continue
            if not (chunk := os.read(run.stdout.fileno(), 1 << 18)):
                break
            *lines, rest = (rest + chunk).split(b"\n")
            for line in lines:
                message = from_json(line)
                if json.loads(line).get("repeat"):
                    note("repeat", *message[1:3])
                note_message(note, message)
        run.wait(), time.sleep(0.1)


def serve(n, share):
    Path(f"member{n}").touch()
    if 10 < n <= N:
        return  # in a large venue the rest have only roaming subscribers, and the last replay
    spawn("trader", f"trader-wire-{n}", wire_trader, n, RATE * share, Link)
    if n in (1, 3):
        spawn("trader", f"trader-wire-web-{n}", wire_trader, n, min(RATE * share / 8, 100), WebLink)
    if n <= 2:
        spawn("trader", f"trader-command-{n}", command_trader, n)
    if n == 2:
        spawn("reader", f"reader-library-command-{n}", command_reader, f"cursor{n}", n)
    if n <= 3:
        spawn("trader", f"trader-library-{n}", library_trader, n, min(RATE * share / 8, 100))
    spawn("reader", f"reader-library-{n}", library_reader, n)
    if n <= 3:
        spawn("reader", f"reader-wire-{n}", wire_reader, n, WebLink if n == 2 else Link)


# ---- Faults. They keep to docs/guarantees.md: at most one node at a time is without its disk. ----
log, bare, backups, absent, IS_SIGNED = recorder("faults", 1), set(), set(), {}, OPTIONS["signed"] == "1"


def fault(*row):
    log(*row), say(*row)


def nap(low, high):
    time.sleep(rng.uniform(low, high))


def pick():
    return rng.choice(members[:3] * 2 + members)


def rest(*some):
    return [it for it in members if it not in some]


def down(*some, how=signal.SIGKILL):
    look(), fault("down", some), kill(*some, how=how), [nodes.pop(n) for n in some]


def up(*some):
    (
        [
            start(n, **host(n), **({"LAG_MS": OPTIONS["lag"]} if "lag" in OPTIONS and n <= 3 else {}))
            for n in some
        ],
        fault("up", some),
    )


def net(pairs=(), loss=0):
    log("net", pairs, loss), block(pairs, loss), log("net-done")


def come_back(by):
    for n in [n for n, at in absent.items() if at < by]:
        absent.pop(n), members.append(n), members.sort(), up(n)


def look():
    for n in [n for n, it in nodes.items() if it.poll() is not None]:
        fault("died", n, nodes[n].returncode), up(n)


def may_lose(n):
    bare.difference_update([it for it in bare if it not in members or is_ready(it)])
    return bare <= {n}


def lose(n, old=False):
    hand_out(n), wipe(n), bare.add(n), fault("disk", n, "old" if old else "empty")
    if old:
        shutil.copytree(f"backup{n}", f"data{n}")


def admit(n, how):
    how("add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    config = f'version = 1\nkey_file = "{n}.key"\nvenue_file = "venue{n}.toml"\ndata_dir = "data{n}"\n'
    config += f'[api]\nlisten = ["unix:/run/w/{n}.sock"]\n[log]\nretention_mib = {OPTIONS["mib"]}\n'
    Path(f"{n}.toml").write_text(
        config + (f"[sender]\nlink_mbit_s = {OPTIONS['link']}\n" if "link" in OPTIONS else "")
    )


def hand_out(*some):
    for n in some:
        shutil.copy("venue.toml", "next.toml"), os.rename("next.toml", f"venue{n}.toml")


def enact(*words):
    (
        ec("venue", "propose", *words),
        ec("venue", "sign", "--provider-asked", "--accept-late"),
        ec("venue", "submit"),
    )


def change(*words, but=None):
    """A signed roster goes to one member, which passes it on. Otherwise every member gets the file."""
    if IS_SIGNED:
        enact(*words), hand_out(rng.choice(rest(but)))
    else:
        ec("venue", *words), hand_out(*nodes, *members)


def play(kind):
    n = pick()
    few = list({n, *rng.sample(members, rng.randint(0, len(members) // 2))})
    fault("play", kind)
    if kind == "kill":
        down(*few), nap(0, 3), up(*few)
    elif kind == "term":
        down(n, how=signal.SIGTERM), nap(0, 1), up(n)
    elif kind == "blackout":
        down(*members), [(up(it), nap(0, 0.4)) for it in rng.sample(members, len(members))]
    elif kind == "rolling":
        [(down(it), up(it), ready(it, limit=3)) for it in rest(n)[:4]]
    elif kind == "pause":
        fault("pause", few), pause(*few), nap(0.2, 5), resume(*few), fault("resume", few)
    elif kind == "isolate":
        net(apart([n], members)), nap(1.5, 4), net()
    elif kind == "split":
        net(apart(few, rest(*few))), nap(0.5, 3), rng.random() < 0.5 and (down(n), up(n), nap(0, 3)), net()
    elif kind == "oneway":
        (
            net(
                rng.choice(
                    (
                        one_way(few, rest(*few)),
                        one_way(rest(*few), few),
                        rng.sample(one_way(members, members), 2 * len(members)),
                    )
                )
            ),
            nap(1, 4),
            net(),
        )
    elif kind == "loss":
        net(loss=rng.choice((2, 10, 30))), nap(1, 3), down(n), up(n), nap(1, 3), net()
    elif kind == "clock":
        fault("clock", n, off := rng.choice((0, 0, 0.3, -0.3, 8, -8, 200, -200))), host(n, clock=off)
    elif kind in ("disk", "unreadable"):
        state = kind if kind == "unreadable" else rng.choice(("full", "torn", "unsynced", "slow", "hung"))
        fault("ailing", few, state), [host(it, disk=state) for it in few], nap(0.2, 4)
        is_killed = rng.random() < 0.4
        (
            is_killed and down(n),
            [host(it, disk="sound") for it in few],
            fault("mended", few),
            is_killed and up(n),
        )
    elif kind == "damage":  # a stretch of a segment that has ended turns to zeros
        for segment in rng.sample(ended := sorted(Path(f"data{n}/log").glob("*.log"))[:-2], len(ended[:1])):
            with contextlib.suppress(FileNotFoundError), segment.open("r+b") as file:
                size = file.seek(0, os.SEEK_END)
                file.write(bytes(min(size - file.seek(rng.randint(0, size)), rng.choice((1, 4096, 1 << 20)))))
        rng.random() < 0.5 and (down(n), up(n))
    elif (
        kind == "hot-backup" and n not in bare
    ):  # in order of name, so the checkpoint is newer than the segments
        shutil.rmtree(f"backup{n}", ignore_errors=True), os.makedirs(f"backup{n}/log")
        for file in sorted(it for it in Path(f"data{n}").rglob("*") if it.is_file()):
            file.name == "checkpoint" and nap(0.5, 3)
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(file, f"backup{n}" / file.relative_to(f"data{n}"))
        backups.add(n)
    elif kind == "long-split":  # neither side can confirm, for longer than a small log retains
        net(apart(side := rng.sample(members, len(members) // 2), rest(*side))), nap(95, 110), net()
    elif kind == "power-cut":  # what they had not synced is lost
        some = rng.choice((few, members))
        (
            [host(it, disk="hung") for it in some],
            nap(0.02, 0.3),
            down(*some),
            [host(it, disk="sound") for it in some],
            up(*some),
        )
    elif kind == "starve":  # they run for one part in five, so they are behind, and ration
        fault("pause", few)
        for _ in range(rng.randint(20, 60)):
            pause(*few), time.sleep(0.06), resume(*few), time.sleep(0.015)
        fault("resume", few)
    elif kind == "reseed":
        change("reseed")
    elif kind == "wipe" and may_lose(n):
        down(n), lose(n), up(n)
    elif kind == "strand" and may_lose(
        n
    ):  # its last orders reach one peer, which is away while it starts on another disk
        for _ in range(rng.choice((1, 1, 2, 3))):
            side = [n, rng.choice(rest(n))]
            (
                net(apart(side, rest(*side))),
                nap(0.2, 0.6),
                down(n),
                lose(n, n in backups and rng.random() < 0.4),
            )
            net(apart(side[1:], members)), up(n), ready(n, limit=8), nap(0, 0.5)
        net()
    elif kind == "revive" and may_lose(
        n
    ):  # the same, but each opening is stranded too, so a later start can build on an earlier stray
        for _ in range(rng.choice((2, 2, 3, 4))):
            side = [n, *rng.sample(rest(n), rng.choice((0, 1, 1)))]
            net(apart(side, rest(*side))), nap(0.4, 0.8), down(n)
            if rng.random() < 0.8:
                lose(n, n in backups and rng.random() < 0.4)
            net(apart([rng.choice(side[1:] * 3 + rest(n))], members)), up(n), nap(0.4, 0.8)
        net()
    elif kind == "away" and not absent and n > 2 and may_lose(0):  # for longer than a small log retains
        down(n), members.remove(n), absent.update({n: now() + rng.uniform(95, 120)})
    elif kind == "hidden-key":  # a key changes while its holder's last orders are on one side of a partition
        net(apart(few, rest(*few))), play("revoke" if IS_SIGNED else rng.choice(("rotate", "revoke"))), net()
    elif kind == "backup" and n not in bare:
        (
            fault("pause", [n]),
            pause(n),
            time.sleep(0.05),
            shutil.rmtree(f"backup{n}", ignore_errors=True),
            shutil.copytree(f"data{n}", f"backup{n}"),
        )
        resume(n), fault("resume", [n]), backups.add(n)
    elif kind == "restore" and (old := sorted(backups & set(members))) and may_lose(n := rng.choice(old)):
        down(n), lose(n, True), up(n)
    elif kind == "rotate" and IS_SIGNED:
        rekey = ("venue", "rekey", "--config", f"{n}.toml")
        (
            fault("key", n, kind),
            hand_out(n),
            ec(*rekey),
            change("requests", f"n{n}-rekey.request"),
            hand_out(*members),
            time.sleep(2.5),
        )
        (
            ec(*rekey, "--finish"),
            down(n),
            up(n),
            ready(n, limit=10),
            change("requests", f"n{n}-rekey-finish.request"),
        )
        [it.unlink() for it in Path().glob("*.request")]
    elif kind in ("rotate", "revoke"):
        fault("key", n, kind), change(kind, f"n{n}", ec("keygen", "new.key"), but=n), time.sleep(2.5)
        down(n), hand_out(n), os.rename("new.key", f"{n}.key"), up(n)
        if kind == "rotate":
            ready(n, limit=10), change("rotate", f"n{n}", "--finish")
    elif (
        kind == "join"
        and may_lose(
            n := max(int(it[:-4]) for it in os.listdir() if it[0].isdigit() and it.endswith(".key")) + 1
        )
        and len(members) < N + 2
    ):
        (
            admit(n, change),
            hand_out(n),
            members.append(n),
            bare.add(n),
            fault("join", n),
            up(n),
            serve(n, 0.005),
        )
    elif kind == "leave" and len(members) > N and may_lose(0):
        (
            members.remove(n := rng.choice(members[2:])),
            fault("leave", n),
            os.remove(f"member{n}"),
            change("remove", f"n{n}"),
        )
        time.sleep(2.5), down(n), Path(f"left{n}").touch()


ec("venue", "new", "case")
for n in members:
    admit(n, lambda *words: ec("venue", *words))
if IS_SIGNED:
    (
        ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key")),
        enact("founding"),
    )
hand_out(*members)
if most_s := float(OPTIONS["delay"]) / 1000:  # nodes lie on a line, and one datagram in fifty is overtaken
    places, jitter = [rng.choice((0, 0.01, 0.3, 0.5, 1)) * most_s for _ in range(256)], random.Random(1)
    delay_links(lambda a, b: abs(places[a] - places[b]) + (0.005 if jitter.random() < 0.02 else 0))
up(*members)
need(ready(*members), "a cold start")
log("options", OPTIONS)
for n in members:
    serve(n, {1: 0.6, 2: 0.25, 3: 0.1}.get(n, 0.005))
for i in (1, 2):
    spawn("reader", f"reader-roaming-{i}", library_reader, None)
spawn("reader", "reader-roaming-command", command_reader, "cursor", None)
stop_at = now() + float(OPTIONS["seconds"])
while now() < stop_at:
    (
        nap(0, 1.5),
        look(),
        come_back(now()),
        OPTIONS["faults"] and play(rng.choice(OPTIONS["faults"].split(","))),
    )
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
time.sleep(6), Path("over").touch(), log("members", members)
for pid in kids["trader"] + kids["reader"]:
    os.waitpid(pid, 0)
for n in members:
    note, link = recorder(f"reader-replay-{n}"), Link(n, {})
    note("at", n)
    while (got := link.read(20)) and not any([note_message(note, it) or it[0] == "live" for it in got]):
        pass
    note.file.close(), (OUT / f"status-{n}.json").write_text(json.dumps(status(n)))
for it in Path().glob("*.log"):
    shutil.copy(it, OUT)
say("recorded"), kill(*nodes), leave(subprocess.run([sys.executable, HERE / "check.py", OUT]).returncode)

"""The traders and subscribers of load.py. Each is a process that records all that it sends and gets."""

import collections
import json
import os
import random
import select
import subprocess
import time
import traceback
from pathlib import Path

from rig import (
    Link,
    WebLink,
    from_json,
    new_id,
)
from run import OPTIONS, RATE, N, now, recorder
from tape_readers import is_over, library_tape, mark

# isort: split
import evencast

kids = {"trader": [], "reader": [], "replay": []}


def is_set(flag):
    return os.path.exists(flag)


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

    def send(id_, data, why, born=None):
        note("send", n, id_, mark(data), why)
        link.send(id_, data) if born is None else link.retry(id_, data, now() - born)

    swept = 0
    while (pending or not is_set("quiet")) and not is_set("over") and not is_set(f"left{n}"):
        try:
            if not link:
                link, heard = connect(n).greeted(), now()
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
                        it.update(out=True, tries=it["tries"] + 1), send(id_, it["data"], "retry", it["born"])
                if done and now() < (old := r.choice(done))[2] + 60 and not is_set("quiet"):
                    if r.random() < 0.8:
                        # Half do not say that they are retries. Those too must never get another number.
                        send(old[0], old[1], "repeat", old[2] if old[0][-1] < "8" else None)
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
    while not is_over(home):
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
            if now() > looked + 0.2 and (looked := now()) and is_over(home):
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


def last_replay(note, n):
    """A cut is a breach. The replay then begins again, so that the node's log is still judged."""
    for _ in range(3):
        link = Link(n, {})
        note("at", n)
        try:
            while (got := link.read(20)) and not any(
                [note_message(note, it) or it[0] == "live" for it in got]
            ):
                pass
            return
        except ConnectionError:
            note("crashed", "the node cut the replay off")


def any_member(r):
    return r.choice([int(it[6:]) for it in os.listdir() if it.startswith("member")])


def command(n, *words, **more):
    words = [OPTIONS["command"], *words, "--json", "--api", f"unix:{n}.sock"]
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
    """`evencast subscribe --after`. It is stopped every few seconds, and with no home it resumes at
    another node."""
    while not is_set("over"):
        note("at", n := home or any_member(r))
        run, rest, move_at = (
            command(n, "subscribe", "--from", "beginning", "--cursor", name, "--after", f"{name}.handled"),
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
            with open(f"{name}.handled", "ab") as handled:
                handled.writelines(line + b"\n" for line in lines)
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
    spawn("reader", f"reader-library-{n}", library_reader, n)
    spawn("reader", f"tape-library-{n}", library_tape, lambda _: n)
    if OPTIONS["clients"] == "few":
        return
    if n in (1, 3):
        spawn("trader", f"trader-wire-web-{n}", wire_trader, n, min(RATE * share / 8, 100), WebLink)
    if n <= 2:
        spawn("trader", f"trader-command-{n}", command_trader, n)
    if n == 2:
        spawn("reader", f"reader-library-command-{n}", command_reader, f"cursor{n}", n)
    if n <= 3:
        spawn("trader", f"trader-library-{n}", library_trader, n, min(RATE * share / 8, 100))
    if n <= 3:
        spawn("reader", f"reader-wire-{n}", wire_reader, n, WebLink if n == 2 else Link)

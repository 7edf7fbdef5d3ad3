"""The faults of load.py. They keep to docs/guarantees.md: at most one node at a time is without its disk."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import rig
from clients import serve
from disks import drop_unsynced, spoil_tape
from rig import (
    BINARY,
    apart,
    block,
    ec,
    helpers_ms,
    host,
    is_ready,
    kill,
    need,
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
from run import KEEPER, OPTIONS, OUT, THREADS, N, now, recorder, rng

log, members, bare, backups, absent = recorder("faults", 1), list(range(1, N + 1)), set(), set(), {}
named_clerks, LEAST_CLERKS = members[:], int(OPTIONS["least_clerks"])
still_old = set(members if OPTIONS["old"] else ())
# By how many wires the venue, and the release that nodes start, are ahead of the binary's own.
wires_ahead = {"venue": 0, "release": 0}


def fault(*row):
    log(*row), say(*row)


def nap(low, high):
    time.sleep(rng.uniform(low, high))


def pick():
    return rng.choice([it for it in members[:3] * 2 + members if it != KEEPER])


def rest(*some):
    return [it for it in members if it not in some]


def down(*some, how=signal.SIGKILL):
    look(), log("helpers", sum(map(helpers_ms, some)))
    fault("down", some), kill(*some, how=how), [nodes.pop(n) for n in some]


def up(*some, **env):
    for n in some:
        lag = {"LAG_MS": OPTIONS["lag"]} if "lag" in OPTIONS and n <= 3 else {}
        rig.BINARY = OPTIONS["old"] if n in still_old else BINARY
        start(n, **host(n), **lag, **env, EVENCAST_TEST_WIRES_AHEAD=str(wires_ahead["release"]))
    rig.BINARY = BINARY
    fault("up", some)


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
    # A clerk with a new disk may wait for every other, so the tape would not go on until the absent return.
    return bare <= {n} and not (absent and float(OPTIONS["tape_wait"]))


def lose(n, old=False):
    hand_out(n), wipe(n), bare.add(n), fault("disk", n, "old" if old else "empty")
    if old:
        shutil.copytree(f"backup{n}", f"data{n}")


def admit(n, how):
    how("add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    config = f'version = 1\nkey_file = "{n}.key"\nvenue_file = "venue{n}.toml"\ndata_dir = "data{n}"\n'
    Path(f"{n}.log").symlink_to(OUT / f"{n}.log")
    mib = 1024 if n == KEEPER else OPTIONS["mib"]
    config += f'[api]\nlisten = ["unix:/run/w/{n}.sock"]\n[log]\nretention_mib = {mib}\n'
    config += "[sender]\n" + (f"link_mbit_s = {OPTIONS['link']}\n" if "link" in OPTIONS else "")
    Path(f"{n}.toml").write_text(config + (f"threads = {THREADS}\n" if THREADS else ""))


def hand_out(*some):
    for n in some:
        shutil.copy("venue.toml", "next.toml"), os.rename("next.toml", f"venue{n}.toml")


def change(*words, but=None, away=None):
    """The signed roster goes to one member, which passes it on."""
    if ec("venue", "propose", *words, unless="this would change nothing") is None:
        return
    ec("venue", "sign", "--key", "venue.toml.key", "--provider-asked", "--accept-late", "--reviewed-at-node")

    # The last founder's removal takes a node that stays, and has the history.
    def submit(*beside):
        return ec("venue", "submit", "--venue", "venue.toml", *beside, unless="would be lost")

    is_in = submit() or until(lambda: any(submit("--config", f"{n}.toml") for n in members), 90)
    need(is_in, "a removal"), log("roster", words)
    hand_out(rng.choice(rest(but, away)))


def next_id():
    return max(int(it[:-4]) for it in os.listdir() if it[0].isdigit() and it.endswith(".key")) + 1


def join(n, away=None):
    admit(n, lambda *words: change(*words, away=away)), hand_out(n)
    members.append(n), bare.add(n), fault("join", n), up(n), serve(n, 0.005)


def name_clerks(some, away=None):
    named_clerks[:] = some
    fault("clerks", some), change("clerks", *[f"n{it}" for it in some], away=away)


def remove(n, away=None):
    if n in (clerks := [it for it in named_clerks if it in members]) and len(clerks) <= LEAST_CLERKS:
        name_clerks(rest(n), away)
    members.remove(n), fault("leave", n), os.remove(f"member{n}"), change("remove", f"n{n}", away=away)


def restart_if_asked():
    """As docs/governing.md tells the signers to, once too few clerks are left to hand over."""

    def tapes():
        return [status(n).get("tape") for n in members]

    if not any(it and it.get("needs_restart") for it in tapes()):
        return
    time.sleep(2)
    if not (all(told := tapes()) and (asking := [it for it in told if it["needs_restart"]])):
        return
    end = max(asking, key=lambda it: it["next"])
    if end["next"] < (longest := max(it["next"] for it in told)):
        return fault("false-advice", end["next"], longest)
    fault("restart-tape", end["next"]), change("restart-tape", end["next"], end["hash"])
    until(lambda: not any(it and it["needs_restart"] for it in tapes()), 20)


def retire(n):
    down(n), Path(f"left{n}").touch()


def go_stale(n):
    """A publisher is paused or cut off while members join, or replace others, one at a time. It returns among
    two thirds of its old peers, and then gets a new disk among two thirds of its new ones."""
    quorum = -(-2 * len(old := rest(n)) // 3)
    side = sorted(rng.sample(old, quorum), reverse=True)
    may_grow = 3 * quorum - len(old) <= 3 and len(members) <= N
    if may_grow and rng.random() < 0.5:
        turns = [None] * (3 * quorum - len(old))
    else:
        turns = [it for it in side if it > 2 and it != KEEPER][: 2 * quorum - len(old)]
    if is_paused := rng.random() < 0.5:
        fault("pause", [n]), pause(n)
    else:
        net(apart([n], range(1, next_id() + len(turns))))
    gone = []
    for leaver in turns:
        join(joiner := next_id(), away=n)
        if not ready(joiner, limit=20):
            break
        if leaver:
            remove(leaver, away=n), gone.append(leaver), time.sleep(2.5)
    net(apart([n, *side], rest(n, *side)))
    is_paused and (resume(n), fault("resume", [n]))
    nap(0.5, 2)
    if may_lose(n):
        down(n), lose(n), net(apart(side, rest(*side))), up(n), ready(n, limit=10), nap(0, 1)
    hand_out(n), net(), [retire(it) for it in gone]


def clerks_now():
    return [it for it in named_clerks if it in members]


def stop_the_tape(seconds, meanwhile):
    """Over a third of the clerks are killed, paused or cut off. One clerk may be killed in the backlog."""
    some = rng.sample(clerks_now(), rng.randint(len(clerks_now()) // 3 + 1, len(clerks_now())))
    leaves, returns = rng.choice(
        (
            (lambda: down(*some), lambda: up(*some)),
            (lambda: (fault("pause", some), pause(*some)), lambda: (resume(*some), fault("resume", some))),
            (lambda: net(apart(some, members)), net),
            (lambda: net(apart(some, rest(*some))), net),
        )
    )
    (
        fault("outage", some),
        leaves(),
        time.sleep(seconds / 2),
        meanwhile(some),
        time.sleep(seconds / 2),
        returns(),
    )
    for _ in range(rng.choice((0, 1, 1, 3))):
        nap(0, 1.5), down(n := rng.choice(clerks_now())), nap(0, 0.5), up(n)


def restart_many(some):
    """Members that are no clerks can all lose their disks at once."""
    down(*some), [lose(it) for it in some if it not in named_clerks and rng.random() < 0.3], up(*some)


def rename_firm():
    firm = rng.sample(members[:2], 2) + rng.sample(members[2:], rng.randint(0, 1))
    rng.shuffle(firm), fault("firm", firm), change("firm", *[f"n{it}" for it in firm])


def remove_apart():
    """A member is removed during a partition, and the roster is known on one side only."""
    side = rng.sample(members, rng.randint(1, len(members) // 2))
    net(apart(side, rest(*side))), nap(0, 4)
    remove(n := rng.choice(members[2:])), nap(2.5, 6), net(), nap(0, 4), retire(n)


def restart_the_tape(gives_up):
    """At its end, or at the end of one member that was cut off while the others went on."""
    side = [rng.choice(members)] if gives_up else members
    net(apart(side, members)), nap(2, 5)
    if gives_up and rng.random() < 0.5:  # an opening is given up too
        down(n := rng.choice(rest(*side))), up(n), nap(2, 4)
    ends = [it for n in side if (it := status(n).get("tape"))]
    if not ends or bare and not all(map(is_ready, bare & {*members})):
        return net()
    end = max(ends, key=lambda it: it["next"])
    stopped = rng.sample(rest(*side), rng.randint(0, len(rest(*side))))
    down(*stopped), fault("given-up" if gives_up else "restarted", end["next"])
    change("restart-tape", end["next"], end["hash"], *[it for it in [end.get("committee")] if it is not None])
    if gives_up and stopped and rng.random() < 0.6 and may_lose(n := min(stopped)):
        lose(n)
    hand_out(*members), time.sleep(2.5), net(), nap(0, 2), up(*stopped)


def play(kind):
    n = pick()
    few = list({n, *rng.sample(members, rng.randint(0, len(members) // 2))} - {KEEPER})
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
    elif kind == "firm":  # the firm of the first two nodes gets another id, perhaps while `n` is away
        firm = rng.sample(members[:2], 2) + rng.sample(members[2:], rng.randint(0, 1))
        rng.shuffle(firm)
        leaves, returns = rng.choice(
            ((tuple, tuple), (lambda: down(n), lambda: up(n)), (lambda: net(apart([n], members)), net))
        )
        leaves(), fault("firm", firm), change("firm", *[f"n{it}" for it in firm], away=n)
        nap(1, 12), returns()
    elif kind == "outage":
        stop_the_tape(
            rng.choice((2, 5, 12, 25)),
            lambda some: rng.choice(
                (
                    tuple,
                    lambda: restart_many(rng.sample(rest(*some), len(rest(*some)) // 2)),
                    rename_firm if OPTIONS["writers"] == "1" else tuple,
                )
            )(),
        )
    elif kind in ("restart", "give-up"):
        restart_the_tape(kind == "give-up")
    elif kind == "many":
        for _ in range(rng.choice((1, 2, 4))):
            restart_many(rest(*clerks_now()[: rng.choice((3, 99))]) or few), nap(0, 1.5)
    elif kind == "remove-apart" and len(members) > 4 and may_lose(0):
        remove_apart()
    elif kind == "remove-bare" and len(members) > 4 and may_lose(n):
        down(n), lose(n), up(n), nap(0, 1)
        remove(n := rng.choice([it for it in members[2:] if it != n])), nap(2.5, 4), retire(n)
    elif kind == "upgrade" and still_old:
        still_old.remove(n := rng.choice(sorted(still_old))), fault("upgraded", n)
        n in members and (down(n, how=rng.choice((signal.SIGTERM, signal.SIGKILL))), up(n))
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
        state = rng.choice(("sound", "hung", "sync-hangs", "sync-hangs"))
        [host(it, disk=state) for it in some], nap(0.02, 0.6), down(*some)
        fault("power-cut", some, state, sum(drop_unsynced(it, rng) for it in some))
        [host(it, disk="sound") for it in some], up(*some)
    elif kind == "spoil-tape" and may_lose(n):
        down(n), bare.add(n), fault("spoiled", n, spoil_tape(n, rng)), up(n)
    elif kind == "all-apart":
        net(apart(members, members)), log("apart", members), nap(8, 10), log("together"), net()
    elif kind == "handover":  # another fault comes while the clerks change
        (
            play("clerks"),
            nap(0, 2.5),
            play(rng.choice(("kill", "split", "power-cut", "wipe", "leave", "clerks"))),
        )
    elif kind == "starve":  # they run for one part in five, so they are behind, and ration
        fault("pause", few)
        for _ in range(rng.randint(20, 60)):
            pause(*few), time.sleep(0.06), resume(*few), time.sleep(0.015)
        fault("resume", few)
    elif kind == "move":
        fault("move", n), change("move", f"n{n}", f"127.0.1.{n}:{rng.randint(7401, 7499)}", but=n)
        nap(0, 4), down(n), hand_out(n), up(n), nap(0, 3)
    elif kind == "clerks":
        name_clerks(rng.sample(members, rng.randint(LEAST_CLERKS, len(members))))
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
        net(apart(few, rest(*few))), play("revoke"), net()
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
    elif kind == "rotate":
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
    elif kind == "revoke":
        fault("key", n, kind), change(kind, f"n{n}", ec("keygen", "new.key"), but=n), time.sleep(2.5)
        down(n), hand_out(n), os.rename("new.key", f"{n}.key"), up(n)
    elif kind == "join" and may_lose(n := next_id()) and len(members) < N + 2:
        join(n)
    elif kind == "leave" and len(members) > N and may_lose(0):
        remove(n := rng.choice([it for it in members[2:] if it != KEEPER])), time.sleep(2.5), retire(n)
    elif kind == "stale" and not absent and may_lose(0):
        go_stale(rng.choice([it for it in members[:2] if it != KEEPER]))

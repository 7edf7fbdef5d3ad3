"""An archive keeps every block that stands, through restarts of the tape, slow links and lost files."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

from rig import BINARY, apart, block, confirm, ec, kill, need, nodes, say, sh, status, stop, until
from stage import fill, open_venue

CLERKS = 1, 2, 3, 4
DATA = Path("disk/archive")


def start_archive(*sources, under=()):
    listed = "".join(f'[[source]]\napi = "unix:/run/w/{it}.sock"\n' for it in sources)
    Path("archive.toml").write_text(
        f'version = 1\nvenue_file = "venue.toml"\ndata_dir = "{DATA}"\n{listed}'
        '[api]\nlisten = ["unix:/run/w/archive.sock"]\n'
    )
    with open("archive.log", "a") as log:
        nodes["archive"] = subprocess.Popen(
            [*under, BINARY, "archive", "--config", "archive.toml"], stderr=log
        )


def end_of(n):
    seen = status(n)
    return seen.get("tape", seen).get("next") or 0


def blocks(n, first, end, wait_s=60):
    """The hash and the orders of each block that `n` gives."""
    words = "tape", "--json", "--api", f"unix:{n}.sock", "--from", str(first), "--to", str(end - 1)
    printed = subprocess.run(["timeout", str(wait_s), BINARY, *words], capture_output=True, text=True).stdout
    return [(it["number"], it["hash"], len(it["orders"])) for it in map(json.loads, printed.splitlines())]


def assert_holds(expected, what=None):
    has_all = until(lambda: end_of("archive") >= len(expected) and not status("archive")["missing"], 40)
    assert has_all and blocks("archive", 0, len(expected)) == expected, (what, status("archive"))


def restart_tape(at, *clerks):
    tape = status(at)["tape"]
    (
        ec("venue", "propose", "clerks", *clerks),
        ec("venue", "propose", "restart-tape", tape["next"], tape["hash"]),
    )
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit")
    return tape["next"]


def give_up_blocks(later_orders):
    """The archive gets the first blocks, which every node retires, and the last, which node 5 never has."""
    open_venue(7, CLERKS, small=range(8)), start_archive(1, 5), need(confirm(5), "an order")
    after_it = end_of(5)
    need(until(lambda: fill(5, 100) or status(5)["tape"]["first"] > after_it, 150), "a tape that has wrapped")
    time.sleep(1), block(apart([5, 6, 7], CLERKS))
    # Node 1 can retire the later orders' first blocks in less time than the archive waits for node 5.
    need(until(lambda: "1.sock" in (status("archive")["source"] or ""), 20), "an archive that follows node 1")
    fill(1, later_orders), time.sleep(1), kill(*CLERKS), block()
    old = blocks("archive", 0, end_of("archive"))
    need(len(old) == end_of("archive") > end_of(5), ("an archive that is ahead", len(old), status("archive")))
    return old


def tape_after_restart(old):
    end = restart_tape(5, "n5")
    need(confirm(5, limit=30), ("a restarted tape", status(5))), time.sleep(1)
    return old[:end] + blocks(5, end, end_of(5))


def case_mended_archive_drops_final_blocks():
    expected = tape_after_restart(give_up_blocks(1))
    assert_holds(expected)
    assert until(lambda: ec("status", "--api", "unix:archive.sock", unless=""), 10), status("archive")


def case_archive_is_killed_as_it_cuts_back():
    """It is killed at each call in turn that changes a file. The given-up blocks fill more than one file."""
    old = give_up_blocks(4400)
    stop("archive"), shutil.copytree(DATA, "before")
    need(len(list(DATA.glob("blocks/*.tape"))) > 1, "several files")
    expected = tape_after_restart(old)
    for call in ("mkdir", "rename", "ftruncate", "fsync", "fdatasync"):
        for turn in range(1, 9):
            shutil.rmtree(DATA), shutil.copytree("before", DATA)
            fault = f"inject={call}:signal=KILL:when={turn}"
            start_archive(5, under=["strace", "-DfZ", "-o", "/dev/null", "-e", call, "-e", fault])
            until(lambda: nodes["archive"].poll() or status("archive").get("source"), 30)
            is_killed = nodes["archive"].poll()
            kill("archive"), start_archive(5), assert_holds(expected, fault), stop("archive")
            assert len(list(DATA.glob("blocks/given-up-*/*.tape"))) > 1, fault
            if not is_killed:
                break
        say(f"{call}: {turn} turns")


def case_archive_cuts_back_on_a_full_disk():
    sh("mkdir disk && mount -t tmpfs -o size=64m none disk")
    old = give_up_blocks(20)
    sh("! cat /dev/zero >disk/filler 2>/dev/null")
    expected = tape_after_restart(old)
    standing = [it for it, was in zip(expected, old, strict=False) if it == was]
    for _ in range(2):
        time.sleep(4)
        assert blocks("archive", 0, len(standing)) == standing, status("archive")
        after = blocks("archive", len(standing), len(standing) + 1, wait_s=2)
        assert after in ([], [expected[len(standing)]]), (after, old[len(standing)], status("archive"))
        assert ec("status", "--api", "unix:archive.sock", unless="") is None
        kill("archive"), start_archive(5)
    os.remove("disk/filler"), assert_holds(expected)


def case_deleted_archive_files():
    open_venue(4), start_archive(1), fill(1, 4400)
    for doomed in (DATA / f"blocks/{0:020}*", DATA / "blocks/*", DATA / "blocks", DATA):
        sh(f"rm -r {doomed}"), need(confirm(1), "an order"), time.sleep(7)
        assert_holds(expected := blocks(1, 0, end_of(1)), doomed)
    time.sleep(2), kill(*nodes), start_archive(1), assert_holds(expected)


class Line:
    """Carries nodes' answers at one shared rate."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.busy = bytes_per_s, threading.Lock()

    def carry(self, source, sink, is_slow):
        with contextlib.suppress(OSError):
            while data := source.recv(2000):
                sink.sendall(data)
                if is_slow:
                    with self.busy:
                        time.sleep(len(data) / self.bytes_per_s)
        source.close(), sink.close()

    def serve(self, listener, n):
        while True:
            client, node = listener.accept()[0], socket.socket(socket.AF_UNIX)
            node.connect(f"{n}.sock")
            for ends in ((client, node, False), (node, client, True)):
                threading.Thread(target=self.carry, args=ends).start()

    def to(self, n):
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"slow{n}.sock"), listener.listen()
        threading.Thread(target=self.serve, args=(listener, n)).start()
        return f"slow{n}"


def trade():
    """About 130 kB/s."""
    load = f"yes {'x' * 1000} | {BINARY} publish --api unix:3.sock --rate 130 >/dev/null 2>&1"
    subprocess.Popen(load, shell=True)


def case_archive_stays_with_a_slow_source():
    (
        open_venue(4),
        start_archive(Line(100_000).to(1), "fast"),
        need(until(lambda: end_of("archive"), 30), "a block"),
    )
    os.symlink("2.sock", "fast.sock"), trade(), time.sleep(25)
    assert status("archive")["lag_ms"] < 5000, status("archive")


def case_archive_with_a_slow_link_of_its_own():
    """Its four sources share a link that has room to spare, though it stalls for a fifth of the time."""
    open_venue(4)
    line = Line(260_000)
    start_archive(*map(line.to, CLERKS)), need(until(lambda: end_of("archive"), 30), "a block"), trade()
    for _ in range(20):
        with line.busy:
            time.sleep(1.2)
        time.sleep(4.8), say(status("archive")["lag_ms"], "ms behind")
    assert status("archive")["lag_ms"] < 5000, status("archive")

"""What `evencast subscribe` does when it, its reader or its disk fails."""

import fcntl
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from stand_in import StandIn, frame, order, stand_in
from venue import BINARY, PATIENCE_S, Venue

from evencast import Publisher

LIVE, RESTART = frame(0x32, b""), frame(0x34, struct.pack("<HQ", 7, 50))
ABANDONED = frame(0x35, struct.pack("<HQQ", 7, 1, 2))
LONG_ORDER = frame(0x31, order(0, 0)[5:-100] + b"\1" * 4096)
CURSOR, OUTPUT, HANDLED = Path("cursor.json"), Path("orders.jsonl"), Path("handled")
INTO_FILE = f"--output={OUTPUT}"


@pytest.fixture
def node(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[StandIn]:
    monkeypatch.chdir(tmp_path)
    with stand_in() as running:
        running.feed = [(number + 1, order(number, number)) for number in range(20_000)]
        yield running


def command(node: StandIn, *more: str) -> list:
    return [BINARY, "subscribe", "--from=beginning", f"--cursor={CURSOR}", "--api", node.endpoint, *more]


def run(node: StandIn, *more: str, status: int = 0, stdout=subprocess.PIPE) -> subprocess.CompletedProcess:
    done = subprocess.run(command(node, *more), stdout=stdout, stderr=subprocess.PIPE, timeout=PATIENCE_S)
    assert done.returncode == status, done.stderr
    return done


@contextmanager
def running(words: list, **options) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(words, **{"stdout": subprocess.PIPE, "bufsize": 0, **options}) as process:
        try:
            yield process
        finally:
            process.kill()


def until(holds) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.001)


def stop_at_once(process: subprocess.Popen) -> None:
    process.send_signal(signal.SIGINT)
    process.terminate()


def position() -> int:
    return json.loads(CURSOR.read_text())["cursor"].get("7", 0)


def told() -> list:
    """The file's orders by number, its repeats and its abandonments."""
    events = map(json.loads, OUTPUT.read_text().splitlines())
    kept = (it for it in events if it["type"] in ("order", "abandoned"))
    return ["repeat" if it.get("repeat") else it.get("sequence", "abandoned") for it in kept]


def replay(node: StandIn, *frames: bytes) -> None:
    """One run into the file, which crashes before it saves its cursor."""
    saved, node.feed = CURSOR.read_text(), [(99, it) for it in (*frames, LIVE)]
    run(node, INTO_FILE, "--until-live")
    CURSOR.write_text(saved)


def test_the_cursor_is_where_a_reader_died(node: StandIn) -> None:
    with running(command(node)) as process:
        assert all(process.stdout.readline() for _ in range(50))
        process.stdout.close()
        assert process.wait(PATIENCE_S) == 0
    assert position() == 50


def test_a_backlog_is_saved_as_it_is_read(node: StandIn) -> None:
    with running(command(node)) as process:
        assert all(process.stdout.readline() for _ in range(1000))
        until(lambda: position() == 1000)


def test_a_crash_forgets_no_order_that_can_come_again_and_the_cursor_keeps_no_other(node: StandIn) -> None:
    final = frame(0x3C, struct.pack("<HQ", 7, 1))
    node.feed = [(99, it) for it in (order(0, 0), order(1, 1), final, LIVE)]
    with running(command(node)) as process:
        assert all(process.stdout.readline() for _ in range(2))
        until(lambda: '"confirmed":1' in CURSOR.read_text())
    assert [it["first"] for it in json.loads(CURSOR.read_text())["memory"]["7"]["recent"]] == [1]
    node.feed = [(99, it) for it in (ABANDONED, RESTART, order(50, 1), order(51, 2), LIVE)]
    assert [it.split()[1] for it in run(node, "--until-live").stdout.splitlines()] == [b"51"]


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="open bug 83.11")
def test_a_line_that_is_read_after_a_crash_does_not_come_again(node: StandIn) -> None:
    with running(command(node)) as process:
        until(lambda: unread_bytes(process.stdout))
        process.kill()
        process.wait()
        assert process.stdout.readline().startswith(b"7 0 ")
    if run(node, "--count=1").stdout.startswith(b"7 0 "):
        pytest.fail("open bug 83.11")


def test_a_stop_repeats_nothing_for_a_reader_that_reads_on(node: StandIn) -> None:
    with running(command(node), bufsize=-1) as process:
        assert process.stdout.readline()
        process.terminate()
        lines = 1 + len(process.stdout.readlines())
        assert process.wait(PATIENCE_S) == 0
    assert position() == lines


def test_two_signals_leave_the_cursor_where_a_quick_reader_ends(node: StandIn) -> None:
    """If the machine holds the reader up, the status says so."""
    statuses = set()
    for _ in range(20):
        CURSOR.unlink(missing_ok=True)
        with running(command(node), bufsize=-1) as process:
            assert process.stdout.readline()
            stop_at_once(process)
            lines = 1 + len(process.stdout.readlines())
            statuses.add(status := process.wait(PATIENCE_S))
        assert (status, position()) == (0, lines) or (status == 3 and position() <= lines)
    assert 0 in statuses


def test_lines_that_are_left_in_a_named_pipe_come_again(node: StandIn) -> None:
    os.mkfifo(pipe := Path("pipe"))
    reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    with pipe.open("w") as out, running(command(node), stdout=out) as process:
        assert select.select([reader], [], [], PATIENCE_S)[0] and os.read(reader, 5)
        os.close(reader)
        assert process.wait(PATIENCE_S) == 3
    assert position() == 0


@pytest.mark.parametrize("options", [{}, {"stderr": subprocess.STDOUT}, {"pipesize": 1 << 20}])
def test_a_stop_skips_no_unread_line_and_leaves_it_whole(node: StandIn, options: dict) -> None:
    with running(command(node), **options) as process:
        assert any(line.startswith(b"7 49 ") for line in process.stdout) and process.stdout.read(5)
        stop_at_once(process)
        assert process.wait(PATIENCE_S) == 3
        assert process.stdout.read().endswith(b"\n")
    assert position() == 50 or ("stderr" in options and position() < 50)


@pytest.mark.parametrize("is_closed", [False, True])
def test_lines_that_are_left_in_a_socket_come_again(node: StandIn, is_closed: bool) -> None:
    ours, theirs = socket.socketpair()
    with ours, theirs, running(command(node), stdout=theirs) as process:
        assert ours.recv(1)
        ours.close() if is_closed else stop_at_once(process)
        assert process.wait(PATIENCE_S) in ((1, 3) if is_closed else (3,))
    assert position() == 0


@pytest.mark.parametrize("has_cursor", [False, True])
def test_a_stop_finishes_a_line_that_is_longer_than_the_pipe(node: StandIn, has_cursor: bool) -> None:
    node.feed = [(1, LONG_ORDER)]
    words = [it for it in command(node) if has_cursor or "--cursor" not in str(it)]
    with running(words, pipesize=4096) as process:
        assert process.stdout.read(1)
        stop_at_once(process) if has_cursor else process.terminate()
        assert process.wait(PATIENCE_S) == 3 * has_cursor
        assert process.stdout.read().endswith(rb"\u{1}" * 4096 + b"\n")


def test_a_cursor_alone_is_refused_where_unread_lines_cannot_be_seen(node: StandIn) -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as remote,
        open((ends := os.openpty())[0]),
        open(ends[1]) as terminal,
    ):
        for out in remote, terminal:
            assert b"--output or --after" in run(node, stdout=out, status=1).stderr
            run(node, f"--after={HANDLED}", "--count=1", stdout=out)


def test_a_subscriber_that_is_turned_away_saves_its_whole_cursor(node: StandIn) -> None:
    unauthorized = frame(0x14, bytes([2]))
    node.feed = [(1, order(0, 0)), (1, unauthorized)]
    run(node, status=1)
    assert json.loads(CURSOR.read_text())["memory"]["7"]["recent"]


def test_a_cursor_that_cannot_be_saved_ends_the_command(node: StandIn) -> None:
    Path("home").mkdir()
    with running([str(it).replace("--cursor=", "--cursor=home/") for it in command(node)]) as process:
        assert process.stdout.readline()
        Path("home").rename("gone")
        process.stdout.readline()
        assert process.wait(PATIENCE_S) == 1


def test_a_cut_line_on_standard_output_does_not_swallow_the_next(node: StandIn) -> None:
    with OUTPUT.open("a") as file:
        run(node, "--count=1", stdout=file)
        print("7 1 000", end="", file=file, flush=True)
        run(node, "--count=1", stdout=file)
    assert OUTPUT.read_text().splitlines()[2].startswith(f"7 1 {1:032x} ")


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize("kept_by", ["appending", "replacing", "dying", "an editor"])
def test_a_reader_resumes_from_its_own_last_line(node: StandIn, options: list[str], kept_by: str) -> None:
    """It has read far more than it has handled."""
    numbers = []
    for _ in range(3):
        printed = run(node, f"--after={HANDLED}", "--count=100", *options).stdout.splitlines(keepends=True)
        lines = [it for it in printed if b"xxx" in it]
        numbers += [json.loads(it)["sequence"] if options else int(it.split()[1]) for it in lines[:10]]
        kept = {
            "appending": (HANDLED.read_bytes() if HANDLED.exists() else b"") + b"".join(lines[:10]),
            "replacing": lines[9].rstrip(),
            "dying": lines[9] + lines[10][:20],
            "an editor": b"\xef\xbb\xbf" + lines[9].rstrip() + b"\r\n\r\n",
        }
        HANDLED.write_bytes(kept[kept_by])
    assert numbers == list(range(30)) and position() == 0
    HANDLED.write_text("7 5\n")
    assert b"line 1" in run(node, f"--after={HANDLED}", status=1).stderr


def test_a_file_gets_each_order_once_however_often_the_command_is_killed(node: StandIn) -> None:
    OUTPUT.touch()
    for size in range(300_000, 4_000_000, 300_000):
        if OUTPUT.stat().st_size < size:
            with running(command(node, INTO_FILE)):
                until(lambda size=size: OUTPUT.stat().st_size >= size)
    node.feed.append((20_001, LIVE))
    run(node, INTO_FILE, "--until-live")
    assert told() == list(range(20_000)) and position() == 20_000


@pytest.mark.parametrize("cut_bytes", [0, 1, 2, 60, 200])
@pytest.mark.parametrize("damage", ["none", "zeros", "lost cursor"])
def test_a_file_gets_each_order_once_after_a_power_cut(node: StandIn, cut_bytes: int, damage: str) -> None:
    run(node, INTO_FILE, "--count=100")
    saved = CURSOR.read_text()
    run(node, INTO_FILE, "--count=100")
    CURSOR.unlink() if damage == "lost cursor" else CURSOR.write_text(saved)
    left = OUTPUT.read_bytes()[: -cut_bytes or None]
    OUTPUT.write_bytes(left + (bytes(4096) + left[-900:] if damage == "zeros" else b""))
    run(node, INTO_FILE, "--count=50")
    assert told() == list(range(position())) and position() >= 249
    # A program that follows the file finds every whole line where it was, and the file no shorter.
    assert OUTPUT.read_bytes().startswith(left[: left.rindex(b"\n")])
    assert damage == "zeros" or cut_bytes < 2 or OUTPUT.read_bytes()[len(left) :].startswith(b'{"type":"disc')


def on_a_small_disk(script: str, words: list) -> subprocess.CompletedProcess:
    Path("disk").mkdir()
    shell = ["unshare", "-rm", "sh", "-c", f"mount -t tmpfs -o size=32k none disk && {script}", "sh"]
    return subprocess.run(shell + words, capture_output=True, timeout=PATIENCE_S)


@pytest.mark.parametrize("order_bytes", [100, 900, 4096])
@pytest.mark.parametrize(("into", "end"), [("--output ", b'"}\n'), (">>", b"\n")])
def test_a_full_disk_cuts_no_line(node: StandIn, order_bytes: int, into: str, end: bytes) -> None:
    node.feed = [(it + 1, frame(0x31, order(it, it)[5:-100] + b"x" * order_bytes)) for it in range(1000)]
    done = on_a_small_disk(f'! "$@" {into}disk/orders && cat disk/orders', command(node))
    assert b"No space left" in done.stderr and done.stdout.endswith(b"x" * order_bytes + end)


@pytest.mark.parametrize("addition", ["a note\n", "a note", '{"type":"order","publisher":7,"sa note\n'])
def test_a_file_that_something_else_has_written_to_is_left_as_it_is(node: StandIn, addition: str) -> None:
    run(node, INTO_FILE, "--count=5")
    OUTPUT.write_text(text := OUTPUT.read_text() + addition)
    assert f"at byte {len(text) - len(addition)} " in run(node, INTO_FILE, status=1).stderr.decode()
    assert OUTPUT.read_text() == text


def test_a_file_has_one_writer_and_may_be_rotated_between_runs(node: StandIn) -> None:
    node.feed = node.feed[:5]
    assert b"a file of its own" in run(node, f"--output={CURSOR}", status=1).stderr
    with running(command(node, INTO_FILE)) as process:
        until(lambda: OUTPUT.exists() and OUTPUT.read_text().count('x"}\n') == 5)
        assert b"locked" in run(node, INTO_FILE, status=1).stderr
        process.terminate()
        assert process.wait(PATIENCE_S) == 0
    os.truncate(OUTPUT, 10)
    assert b"it has 10 bytes" in run(node, INTO_FILE, status=1).stderr
    OUTPUT.unlink()
    node.feed = [(6, order(5, 5))]
    run(node, INTO_FILE, "--count=1")
    assert told() == [5]


def test_the_file_remembers_its_orders_and_abandonments_through_any_crash(node: StandIn) -> None:
    run(node, INTO_FILE, "--count=1")
    replay(node, order(1, 1))
    replay(node, ABANDONED, RESTART)
    # This node has not heard of the abandonment.
    replay(node, order(1, 1))
    replay(node, order(50, 1), order(51, 2))
    assert told() == [0, 1, "abandoned", "repeat", 51]


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_file_that_is_moved_off_a_full_disk_doubles_no_order(node: StandIn, is_made_anew: bool) -> None:
    """The cursor is on that disk too, so it cannot be saved at the end."""
    words = [str(it).replace("--cursor=", "--cursor=disk/") for it in command(node, "--output=disk/orders")]
    assert on_a_small_disk('! "$@" && mv disk/orders moved && mv disk/* .', words).returncode == 0
    if is_made_anew:
        OUTPUT.touch()
    assert b"did not stop cleanly" in run(node, INTO_FILE, "--count=1", status=1).stderr
    run(node, "--output=moved", "--count=1")
    run(node, INTO_FILE, "--count=1")
    OUTPUT.write_text(Path("moved").read_text() + OUTPUT.read_text())
    assert told() == list(range(position()))


def test_a_rotated_file_says_where_it_began_if_the_cursor_is_lost(node: StandIn) -> None:
    run(node, INTO_FILE, "--count=5")
    OUTPUT.unlink()
    replay(node)
    CURSOR.unlink()
    node.feed = [(it + 1, order(it, it)) for it in range(10)]
    run(node, INTO_FILE, "--count=1")
    assert told() == [5]


@pytest.mark.parametrize("form", ["utf-16", "archive", "another run's"])
def test_another_file_than_the_cursors_is_refused_and_left_whole(node: StandIn, form: str) -> None:
    run(node, INTO_FILE, "--count=5")
    text = OUTPUT.read_text()
    other = {
        "utf-16": text.encode("utf-16"),
        "archive": bytes(512) + text.encode() + bytes(512),
        "another run's": text.replace('"publisher":7', '"publisher":8').encode(),
    }[form]
    OUTPUT.write_bytes(other)
    run(node, INTO_FILE, "--count=1", status=1)
    assert OUTPUT.read_bytes() == other


@pytest.mark.parametrize("option", ["--output", "--after", ">>"])
def test_the_cursor_is_refused_as_the_record_under_any_name(node: StandIn, option: str) -> None:
    run(node, "--count=1")
    saved = CURSOR.read_text()
    with CURSOR.open("a") as file:
        more = [] if option == ">>" else [f"{option}={CURSOR.resolve()}"]
        assert b"a file of its own" in run(node, "--count=1", *more, stdout=file, status=1).stderr
    assert CURSOR.read_text() == saved


def test_nor_is_a_new_file_both_cursor_and_output(node: StandIn) -> None:
    assert b"a file of its own" in run(node, "--count=1", f"--output={CURSOR.resolve()}", status=1).stderr


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize("cut_bytes", [1, 3, 20, 60, 120])
def test_a_reader_that_died_in_the_middle_of_a_line_can_go_on_appending(
    node: StandIn, options: list[str], cut_bytes: int
) -> None:
    """It has handled the line that it was writing only if it is not given that again."""

    def lines(count: int) -> list[bytes]:
        printed = run(node, f"--after={HANDLED}", f"--count={count}", *options).stdout
        return [it for it in printed.splitlines(keepends=True) if b"xxx" in it]

    def number(line: bytes) -> int:
        return json.loads(line)["sequence"] if options else int(line.split()[1])

    first, second = lines(2)
    HANDLED.write_bytes(first + second[:cut_bytes])
    third = lines(1)[0]
    with HANDLED.open("ab") as file:
        file.write(third)
    assert number(third) in (1, 2) and number(lines(1)[0]) == number(third) + 1


@pytest.mark.parametrize("form", ["commas", "quoted", "utf-16", "returns"])
def test_handled_lines_in_another_form_are_not_passed_over(node: StandIn, form: str) -> None:
    first, last = run(node, f"--after={HANDLED}", "--count=2").stdout.decode().splitlines()
    forms = {"commas": last.replace(" ", ","), "quoted": f'"{last}"', "returns": f"{first}\r{last}\r"}
    HANDLED.write_bytes(last.encode(form) if form == "utf-16" else forms[form].encode())
    done = subprocess.run(
        command(node, f"--after={HANDLED}", "--count=1"), capture_output=True, timeout=PATIENCE_S
    )
    assert done.stdout.startswith(b"7 2 ") or (done.returncode == 1 and b"line 1" in done.stderr)


def test_a_record_with_no_order_in_it_does_not_turn_now_into_the_beginning(
    venue: Venue, tmp_path: Path
) -> None:
    with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
        publisher.publish(b"stale")
    (tmp_path / HANDLED).write_text("\n")
    words = [BINARY, "subscribe", f"--cursor={CURSOR}", f"--after={HANDLED}", "--until-live"]
    assert subprocess.check_output([*words, "--api", venue.unix(0)], cwd=tmp_path, timeout=PATIENCE_S) == b""


def unread_bytes(pipe) -> int:
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def arrivals_behind_a_stale_line(node: StandIn, count: int) -> list[str]:
    """The node calls each order on time, and sends no heartbeat by which the library could judge."""
    timely = [frame(0x31, order(it, it)[5:-101] + b"\0x") for it in range(count)]
    node.greeting, node.feed = node.greeting.removesuffix(frame(0x12, bytes(8))), [(1, timely[0])]
    with running(command(node, f"--count={count}")) as process:
        assert select.select([process.stdout], [], [], PATIENCE_S)[0]
        time.sleep(0.05)
        node.streams[-1].sendall(b"".join(timely[1:]))
        line_bytes = len(f"7 0 {0:032x} late +0us x\n")
        until(lambda: unread_bytes(process.stdout) >= count * line_bytes)
        return [it.split()[3].decode() for it in process.stdout]


def test_only_the_first_order_that_waits_in_the_pipe_stays_on_time(node: StandIn) -> None:
    assert arrivals_behind_a_stale_line(node, 10) == ["on_time"] + ["late"] * 9


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="limit 8.4")
def test_nor_does_that_one(node: StandIn) -> None:
    if "on_time" in arrivals_behind_a_stale_line(node, 2):
        pytest.fail("limit 8.4")

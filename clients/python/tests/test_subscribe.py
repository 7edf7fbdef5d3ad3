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
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from stand_in import StandIn, frame, order, stand_in
from venue import BINARY, PATIENCE_S, Venue

from evencast import Publisher

LIVE, RESTART = frame(0x32, b""), frame(0x34, struct.pack("<HQ", 7, 50))
ABANDONED = frame(0x35, struct.pack("<HQQ", 7, 1, 2))
LONG_ORDER = frame(0x31, order(0, 0)[5:-100] + b"\1" * 4096)
CURSOR, OUTPUT, HANDLED = Path("cursor.json"), Path("orders.jsonl"), Path("handled")
INTO_FILE, AFTER = f"--output={OUTPUT}", ("--json", f"--after={HANDLED}")


@pytest.fixture
def node(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[StandIn]:
    monkeypatch.chdir(tmp_path)
    with stand_in() as running:
        running.feed = [(number + 1, order(number, number)) for number in range(20_000)]
        yield running


def command(node: StandIn, *more: str) -> list:
    return [BINARY, "subscribe", "--from=beginning", f"--cursor={CURSOR}", "--api", node.endpoint, *more]


def with_no_cursor(node: StandIn, *more: str) -> list:
    return [it for it in command(node, *more) if "--cursor" not in str(it)]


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


def numbers(lines: list[bytes]) -> list[int]:
    return [json.loads(it)["sequence"] for it in lines if b"xxx" in it]


@pytest.mark.parametrize("options", [[], ["--json"], [f"--after={HANDLED}"]])
def test_the_inexact_ways_to_resume_are_refused_with_the_exact_ones(node: StandIn, options: list) -> None:
    done = run(node, "--count=1", *options, status=2)
    assert b"--output ORDERS" in done.stderr and b"--json --after HANDLED" in done.stderr
    assert not done.stdout and not CURSOR.exists()


@pytest.mark.parametrize("end", ["the reader dies", "a crash", "a stop", "two signals"])
def test_a_reader_gets_each_order_once_whoever_ends_with_lines_in_the_pipe(node: StandIn, end: str) -> None:
    for _ in range(3):
        with running(command(node, *AFTER)) as process, HANDLED.open("ab") as file:
            file.writelines(process.stdout.readline() for _ in range(50))
            until(lambda: unread_bytes(process.stdout))
            {"a crash": process.kill, "a stop": process.terminate}.get(end, lambda: None)()
            if end == "two signals":
                stop_at_once(process)
            if end == "the reader dies":
                process.stdout.close()
            else:
                file.write(process.stdout.read())
            assert process.wait(PATIENCE_S) == (-9 if end == "a crash" else 0)
    handled = numbers(HANDLED.read_bytes().splitlines())
    assert handled == list(range(len(handled))) and len(handled) > 100


def test_a_reader_that_resumes_is_told_which_orders_are_repeats(node: StandIn) -> None:
    for frames in (order(0, 0), order(1, 1)), (ABANDONED, RESTART), (order(50, 1), order(51, 2)):
        node.feed = [(99, it) for it in (*frames, LIVE)]
        with HANDLED.open("ab") as file:
            file.write(run(node, *AFTER, "--until-live").stdout)
    HANDLED.rename(OUTPUT)
    assert told() == [0, 1, "abandoned", "repeat", 51]


def test_a_reader_that_resumes_undoes_a_writers_order_when_its_last_copy_is_lost(node: StandIn) -> None:
    copy = {"type": "order", "id": "713ec1d7412", "instant_ns": 0, "arrived_ns": 0, "arrival": "on_time"}
    copy |= {"text": "buy", "firm": 6, "writer": {"name": "m", "number": 9, "turn": 1}}
    events = [
        *({"type": "restart", "publisher": it, "next": 1} for it in (6, 7)),
        *({**copy, "publisher": it, "sequence": 1} for it in (6, 7)),
        {"type": "superseded", "publisher": 6, "from": 1, "to": 2},
        {"type": "restart", "publisher": 6, "next": 100},
    ]
    HANDLED.write_text("".join(json.dumps(it) + "\n" for it in events))
    node.feed = [(99, it) for it in (frame(0x3C, struct.pack("<HQ", 6, 101)), ABANDONED, LIVE)]
    printed = map(json.loads, run(node, *AFTER, "--until-live").stdout.splitlines())
    lost = [(it["type"], it["publisher"], it["from"]) for it in printed if "from" in it]
    assert lost == [("abandoned", 7, 1), ("abandoned", 6, 1)]


@pytest.mark.parametrize("options", [AFTER, [INTO_FILE]])
def test_after_a_crash_a_fork_withdraws_no_confirmed_order(node: StandIn, options: list) -> None:
    run(node, *options, "--count=1")
    saved, final = CURSOR.read_text(), frame(0x3C, struct.pack("<HQ", 7, 51))
    node.feed = [(99, it) for it in (RESTART, order(50, 50), order(51, 51), final, LIVE)]
    HANDLED.write_bytes(run(node, *options, "--until-live").stdout)
    CURSOR.write_text(saved)
    # Only a subscriber that has order 51 is told `diverged`.
    node.feed = [(52, LIVE), (53, frame(0x17, struct.pack("<H", 7)))]
    printed = run(node, *options, "--until-live").stdout or OUTPUT.read_bytes()
    assert [(it["from"], it["to"]) for it in map(json.loads, printed.splitlines()) if "from" in it] == [
        (51, 52)
    ]


def test_plain_lines_give_the_whole_of_an_order_that_stands_again(node: StandIn) -> None:
    node.feed = [(99, it) for it in (order(1, 1), ABANDONED, RESTART, order(50, 1), LIVE)]
    done = subprocess.run(with_no_cursor(node, "--until-live"), capture_output=True, timeout=PATIENCE_S)
    [repeat] = [it for it in done.stderr.splitlines() if it.startswith(b"repeat: this order stands")]
    assert repeat.endswith(b": " + done.stdout.strip().replace(b"7 1 ", b"7 50 "))


@pytest.mark.parametrize("options", [{}, {"stderr": subprocess.STDOUT}, {"pipesize": 1 << 20}])
def test_a_stop_leaves_the_unread_lines_whole(node: StandIn, options: dict) -> None:
    with running(command(node, *AFTER), **options) as process:
        assert any(b'"sequence":49,' in line for line in process.stdout) and process.stdout.read(5)
        stop_at_once(process)
        assert process.wait(PATIENCE_S) == 0
        assert process.stdout.read().endswith(b"\n")
    assert position() == 0


@pytest.mark.parametrize("signals", [1, 2])
def test_a_stop_finishes_a_line_that_is_longer_than_the_pipe(node: StandIn, signals: int) -> None:
    node.feed = [(1, LONG_ORDER)]
    with running(with_no_cursor(node), pipesize=4096) as process:
        assert process.stdout.read(1)
        stop_at_once(process) if signals == 2 else process.terminate()
        assert process.wait(PATIENCE_S) == 0
        assert process.stdout.read().endswith(rb"\u{1}" * 4096 + b"\n")


def test_a_reader_can_resume_behind_a_socket_or_a_terminal(node: StandIn) -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as remote,
        server.accept()[0] as accepted,
        open((ends := os.openpty())[0]) as screen,
        open(ends[1]) as terminal,
    ):
        for number, (out, reader) in enumerate([(remote, accepted), (terminal, screen)]):
            run(node, *AFTER, "--count=1", stdout=out)
            printed = b""
            while not printed.rstrip().endswith(b'xxx"}'):
                printed += os.read(reader.fileno(), 4096)
            assert numbers(printed.splitlines()) == [number]
            HANDLED.write_bytes(printed)


def test_a_subscriber_that_is_turned_away_saves_its_whole_cursor(node: StandIn) -> None:
    unauthorized = frame(0x14, bytes([2]))
    node.feed = [(1, order(0, 0)), (1, unauthorized)]
    run(node, INTO_FILE, status=1)
    assert json.loads(CURSOR.read_text())["memory"]["7"]["recent"]


def test_a_cursor_that_cannot_be_saved_ends_the_command(node: StandIn) -> None:
    Path("home").mkdir()
    backlog, node.feed = node.feed[1:], node.feed[:1]
    with running(
        [str(it).replace("--cursor=", "--cursor=home/") for it in command(node, INTO_FILE)]
    ) as process:
        until(lambda: OUTPUT.exists() and "xxx" in OUTPUT.read_text())
        Path("home").rename("gone")
        with suppress(OSError):
            node.streams[-1].sendall(b"".join(it for _, it in backlog))
        assert process.wait(PATIENCE_S) == 1


def test_a_cut_line_on_standard_output_does_not_swallow_the_next(node: StandIn) -> None:
    with OUTPUT.open("a") as file:
        run(node, *AFTER, "--count=1", stdout=file)
        print('{"type":"or', end="", file=file, flush=True)
        run(node, *AFTER, "--count=1", stdout=file)
    lines = OUTPUT.read_bytes().splitlines()
    assert numbers(lines[lines.index(b'{"type":"or') + 1 :]) == [0]


@pytest.mark.parametrize("kept_by", ["appending", "replacing", "dying", "an editor"])
def test_a_reader_resumes_from_its_own_last_line(node: StandIn, kept_by: str) -> None:
    """It has read far more than it has handled."""
    handled = []
    for _ in range(3):
        printed = run(node, *AFTER, "--count=100").stdout.splitlines(keepends=True)
        lines = [it for it in printed if b"xxx" in it]
        handled += numbers(lines[:10])
        kept = {
            "appending": (HANDLED.read_bytes() if HANDLED.exists() else b"") + b"".join(lines[:10]),
            "replacing": lines[9].rstrip(),
            "dying": lines[9] + lines[10][:20],
            "an editor": b"\xef\xbb\xbf" + lines[9].rstrip() + b"\r\n\r\n",
        }
        HANDLED.write_bytes(kept[kept_by])
    assert handled == list(range(30)) and position() == 0
    HANDLED.write_text(f"7 5 {5:032x} on_time +0us buy\n")
    assert b"line 1 is not JSON" in run(node, *AFTER, status=1).stderr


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
    words = with_no_cursor(node) if into == ">>" else command(node)
    done = on_a_small_disk(f'! "$@" {into}disk/orders && cat disk/orders', words)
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
    run(node, *AFTER, "--count=1")
    saved = CURSOR.read_text()
    with CURSOR.open("a") as file:
        more = AFTER if option == ">>" else ["--json", f"{option}={CURSOR.resolve()}"]
        assert b"a file of its own" in run(node, "--count=1", *more, stdout=file, status=1).stderr
    assert CURSOR.read_text() == saved


def test_nor_is_a_new_file_both_cursor_and_output(node: StandIn) -> None:
    assert b"a file of its own" in run(node, "--count=1", f"--output={CURSOR.resolve()}", status=1).stderr


@pytest.mark.parametrize("cut_bytes", [1, 3, 20, 60, 120])
def test_a_reader_that_died_in_the_middle_of_a_line_can_go_on_appending(
    node: StandIn, cut_bytes: int
) -> None:
    """It has handled the line that it was writing only if it is not given that again."""

    def lines(count: int) -> list[bytes]:
        printed = run(node, *AFTER, f"--count={count}").stdout
        return [it for it in printed.splitlines(keepends=True) if b"xxx" in it]

    def number(line: bytes) -> int:
        return json.loads(line)["sequence"]

    first, second = lines(2)
    HANDLED.write_bytes(first + second[:cut_bytes])
    third = lines(1)[0]
    with HANDLED.open("ab") as file:
        file.write(third)
    assert number(third) in (1, 2) and number(lines(1)[0]) == number(third) + 1


@pytest.mark.parametrize("form", ["commas", "quoted", "utf-16", "returns"])
def test_handled_lines_in_another_form_are_not_passed_over(node: StandIn, form: str) -> None:
    *_, first, last = run(node, *AFTER, "--count=2").stdout.decode().splitlines()
    forms = {"commas": last + ",", "quoted": f'"{last}"', "returns": f"{first}\r{last}\r"}
    HANDLED.write_bytes(last.encode(form) if form == "utf-16" else forms[form].encode())
    done = subprocess.run(command(node, *AFTER, "--count=1"), capture_output=True, timeout=PATIENCE_S)
    assert numbers(done.stdout.splitlines()) == [2] or (done.returncode == 1 and b"line 1" in done.stderr)


def test_a_record_with_no_order_in_it_does_not_turn_now_into_the_beginning(
    venue: Venue, tmp_path: Path
) -> None:
    with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
        publisher.publish(b"stale")
    (tmp_path / HANDLED).write_text("\n")
    words = [BINARY, "subscribe", f"--cursor={CURSOR}", *AFTER, "--until-live", "--api", venue.unix(0)]
    assert b'"order"' not in subprocess.check_output(words, cwd=tmp_path, timeout=PATIENCE_S)


def unread_bytes(pipe) -> int:
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def arrivals_behind_a_stale_line(node: StandIn, count: int) -> list[str]:
    """The node calls each order on time, and sends no heartbeat by which the library could judge."""
    timely = [frame(0x31, order(it, it)[5:-101] + b"\0x") for it in range(count)]
    node.greeting, node.feed = node.greeting.removesuffix(frame(0x12, bytes(8))), [(1, timely[0])]
    with running(with_no_cursor(node, f"--count={count}")) as process:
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

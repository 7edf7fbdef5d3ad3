"""What `evencast publish` and `evencast subscribe` do when their node or their reader fails them."""

import fcntl
import json
import os
import select
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from stand_in import StandIn, frame, order, stand_in
from venue import BINARY, PATIENCE_S


@pytest.fixture
def node() -> Iterator[StandIn]:
    with stand_in() as running:
        yield running


@pytest.mark.parametrize("is_stopped", [False, True])
def test_the_cursor_is_where_the_reader_is(node: StandIn, tmp_path: Path, is_stopped: bool) -> None:
    node.feed = [(number + 1, order(number, number)) for number in range(3000)]
    path = tmp_path / "cursor.json"
    command = [BINARY, "subscribe", "--from", "beginning", "--cursor", path, "--api", node.endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as process:
        try:
            assert process.stdout and all(process.stdout.readline() for _ in range(50))
            process.send_signal(signal.SIGTERM) if is_stopped else process.stdout.close()
            assert process.wait(PATIENCE_S) == 0
        finally:
            process.kill()
    assert json.loads(path.read_text())["cursor"] == {"7": 50}


def test_a_stop_leaves_a_busy_reader_only_the_line_that_it_has_begun(node: StandIn, tmp_path: Path) -> None:
    node.feed = [(number + 1, order(number, number)) for number in range(3000)]
    path = tmp_path / "cursor.json"
    command = [BINARY, "subscribe", "--from", "beginning", "--cursor", path, "--api", node.endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as process:
        try:
            assert process.stdout and (begun := process.stdout.readline() + process.stdout.read(5))
            process.terminate()
            assert process.wait(PATIENCE_S) == 0
            lines = (begun + process.stdout.read()).splitlines()
        finally:
            process.kill()
    assert [line.split()[-1] for line in lines] == [b"x" * 100] * 2
    assert json.loads(path.read_text())["cursor"] == {"7": 2}


def subscribe_from(node: StandIn, path: Path) -> list:
    node.feed = [(number + 1, order(number, number)) for number in range(20_000)]
    return [BINARY, "subscribe", "--from", "beginning", "--cursor", path, "--api", node.endpoint]


def stop_at_once(process: subprocess.Popen) -> None:
    process.send_signal(signal.SIGINT)
    process.terminate()


@pytest.mark.parametrize("options", [{"stderr": subprocess.STDOUT}, {"pipesize": 1 << 20}])
def test_unread_lines_are_taken_back_from_any_pipe(node: StandIn, tmp_path: Path, options: dict) -> None:
    command = subscribe_from(node, path := tmp_path / "cursor.json")
    live = frame(0x32, b"")
    node.feed.insert(1, (1, live))
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, **options) as process:
        try:
            assert any(line.startswith(b"7 ") for line in process.stdout)
            stop_at_once(process)
            assert process.wait(PATIENCE_S) == 0
            assert process.stdout.read() == b""
        finally:
            process.kill()
    assert json.loads(path.read_text())["cursor"] == {"7": 1}


def test_a_line_that_is_longer_than_the_pipe_is_finished(node: StandIn, tmp_path: Path) -> None:
    command = subscribe_from(node, path := tmp_path / "cursor.json")
    node.feed = [(1, frame(0x31, order(0, 0)[5:-100] + b"\1" * 4096))]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=4096) as process:
        try:
            assert process.stdout.read(1)
            stop_at_once(process)
            assert process.wait(PATIENCE_S) == 0
            assert process.stdout.read().endswith(rb"\u{1}" * 4096 + b"\n")
        finally:
            process.kill()
    assert json.loads(path.read_text())["cursor"] == {"7": 1}


def test_two_signals_leave_the_cursor_where_a_quick_reader_ends(node: StandIn, tmp_path: Path) -> None:
    for run in range(20):
        command = subscribe_from(node, path := tmp_path / f"{run}.json")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline()
                stop_at_once(process)
                lines = 1 + len(process.stdout.readlines())
                assert process.wait(PATIENCE_S) == 0
            finally:
                process.kill()
        assert json.loads(path.read_text())["cursor"] == {"7": lines}


def test_lines_that_are_left_in_a_socket_are_told_by_the_exit_status(node: StandIn, tmp_path: Path) -> None:
    command = subscribe_from(node, tmp_path / "cursor.json")
    ours, theirs = socket.socketpair()
    with ours, theirs, subprocess.Popen(command, stdout=theirs) as process:
        try:
            assert ours.recv(1)
            stop_at_once(process)
            assert process.wait(PATIENCE_S) == 3
        finally:
            process.kill()


def test_a_backlog_is_saved_as_it_is_read(node: StandIn, tmp_path: Path) -> None:
    node.feed = [(number + 1, order(number, number)) for number in range(3000)]
    path = tmp_path / "cursor.json"
    command = [BINARY, "subscribe", "--from", "beginning", "--cursor", path, "--api", node.endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as process:
        try:
            assert process.stdout and all(process.stdout.readline() for _ in range(1000))
            deadline = time.monotonic() + PATIENCE_S
            while json.loads(path.read_text())["cursor"] != {"7": 1000}:
                assert time.monotonic() < deadline
                time.sleep(0.01)
        finally:
            process.kill()


def test_a_subscriber_that_is_turned_away_saves_its_whole_cursor(node: StandIn, tmp_path: Path) -> None:
    unauthorized = frame(0x14, bytes([2]))
    node.feed = [(1, order(0, 0)), (1, unauthorized)]
    path = tmp_path / "cursor.json"
    command = [BINARY, "subscribe", "--from", "beginning", "--cursor", path, "--api", node.endpoint]
    assert subprocess.run(command, capture_output=True, timeout=PATIENCE_S).returncode == 1
    assert json.loads(path.read_text())["memory"]["7"]["recent"]


def test_exit_status_1_is_never_said_of_an_order_that_may_be_published(node: StandIn, tmp_path: Path) -> None:
    with open("/dev/full", "w") as full:
        done = subprocess.run(
            [BINARY, "publish", "buy", "--api", node.endpoint], stdout=full, stderr=subprocess.PIPE
        )
    assert done.returncode == 0 and b"confirmed" in done.stderr
    nowhere = ["buy", "--timeout", "1", "--api", f"unix:{tmp_path}/absent"]
    assert [subprocess.call([BINARY, "publish", flag, "7f", *nowhere]) for flag in ("--id", "--retry")] == [
        1,
        3,
    ]


def test_a_last_line_with_no_end_is_an_order_only_in_a_file(node: StandIn, tmp_path: Path) -> None:
    command, path = [BINARY, "publish", "--api", node.endpoint], tmp_path / "orders.txt"
    path.write_bytes(b"buy 100 at 99\nsell 1")
    piped = subprocess.run(command, input=path.read_bytes(), capture_output=True, timeout=PATIENCE_S)
    assert (piped.returncode, piped.stdout.count(b"confirmed")) == (1, 1)
    assert b"line 2: it has no line end" in piped.stderr
    with path.open() as file:
        saved = subprocess.run(command, stdin=file, capture_output=True, timeout=PATIENCE_S)
    assert (saved.returncode, saved.stdout.count(b"confirmed")) == (0, 2)


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize("cut_bytes", [0, 1, 60, 145])
def test_a_file_gets_each_order_once_after_a_crash(
    node: StandIn, tmp_path: Path, options: list[str], cut_bytes: int
) -> None:
    command, output = subscribe_from(node, path := tmp_path / "cursor.json"), tmp_path / "orders"

    def append(count: int) -> None:
        with output.open("a") as file:
            subprocess.run(
                [*command, *options, f"--count={count}"], stdout=file, timeout=PATIENCE_S, check=True
            )

    append(100)
    saved = path.read_text()
    append(10_000)
    # The cursor is as a crash leaves it, and the last line as a full disk does.
    path.write_text(saved)
    os.truncate(output, output.stat().st_size - cut_bytes)
    left = output.read_bytes()
    append(50)
    assert output.read_bytes().startswith(left)
    lines = output.read_text().splitlines()
    numbers = [json.loads(it).get("sequence") if options else int(it.split()[1]) for it in lines]
    assert [it for it in numbers if it is not None] == list(range(10_150))
    assert json.loads(path.read_text())["cursor"] == {"7": 10_150}


def test_a_terminal_that_closes_loses_no_unread_order(node: StandIn, tmp_path: Path) -> None:
    command = subscribe_from(node, path := tmp_path / "cursor.json")
    node.feed = [*node.feed[:5], (6, frame(0x32, b""))]
    ours, theirs = os.openpty()
    with subprocess.Popen(command, stdout=theirs, stderr=subprocess.PIPE) as process:
        try:
            os.close(theirs)
            assert b"live\n" in process.stderr
            os.close(ours)
            assert process.wait(PATIENCE_S) == 3
        finally:
            process.kill()
    assert json.loads(path.read_text())["cursor"] == {}


def test_a_cursor_is_refused_on_a_network_socket(node: StandIn, tmp_path: Path) -> None:
    command = subscribe_from(node, tmp_path / "cursor.json")
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as out,
    ):
        done = subprocess.run(command, stdout=out, stderr=subprocess.PIPE, timeout=PATIENCE_S)
    assert done.returncode == 1 and b"network socket" in done.stderr


def test_a_socket_that_closes_on_unread_lines_is_told_by_the_exit_status(
    node: StandIn, tmp_path: Path
) -> None:
    ours, theirs = socket.socketpair()
    with theirs, subprocess.Popen(subscribe_from(node, tmp_path / "cursor.json"), stdout=theirs) as process:
        try:
            with ours:
                assert ours.recv(1)
            assert process.wait(PATIENCE_S) in (1, 3)
        finally:
            process.kill()


def test_a_stopped_publish_that_cannot_name_its_orders_exits_with_3(node: StandIn) -> None:
    command, pipe = [BINARY, "publish", "--api", node.endpoint], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0, pipesize=4096) as process:
        try:
            process.stdin.write(b"buy\n" * 500)
            deadline = time.monotonic() + PATIENCE_S
            while len(node.orders) < 500:
                assert time.monotonic() < deadline
                time.sleep(0.01)
            process.terminate()
            assert process.wait(PATIENCE_S) == 3
        finally:
            process.kill()


def test_a_named_pipe_keeps_no_unread_line_for_its_next_reader(node: StandIn, tmp_path: Path) -> None:
    command = subscribe_from(node, path := tmp_path / "cursor.json")
    os.mkfifo(pipe := tmp_path / "pipe")
    reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    with pipe.open("w") as out, subprocess.Popen(command, stdout=out) as process:
        try:
            assert select.select([reader], [], [], PATIENCE_S)[0] and os.read(reader, 5)
            os.close(reader)
            assert process.wait(PATIENCE_S) == 0
        finally:
            process.kill()
        with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as next_reader:
            assert next_reader.read(1) is None
    assert json.loads(path.read_text())["cursor"] == {}


def test_a_stop_with_no_cursor_leaves_no_line_cut(node: StandIn) -> None:
    node.feed = [(1, frame(0x31, order(0, 0)[5:-100] + b"\1" * 4096))]
    command = [BINARY, "subscribe", "--from", "beginning", "--api", node.endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=4096) as process:
        try:
            assert process.stdout.read(1)
            process.terminate()
            assert process.wait(PATIENCE_S) == 0
            assert process.stdout.read().endswith(b"\n")
        finally:
            process.kill()


def test_a_cursor_that_cannot_be_saved_leaves_no_unread_line(node: StandIn, tmp_path: Path) -> None:
    (home := tmp_path / "home").mkdir()
    with subprocess.Popen(
        subscribe_from(node, home / "cursor.json"), stdout=subprocess.PIPE, bufsize=0
    ) as process:
        try:
            assert process.stdout.readline()
            home.rename(tmp_path / "gone")
            process.stdout.readline()
            assert process.wait(PATIENCE_S) == 1
            assert process.stdout.read() == b""
        finally:
            process.kill()


@pytest.mark.parametrize(
    "note", ['{"type":"mark","at":12}', "7 99 a desk took over", "1799345000", "7 3", ""]
)
def test_a_last_line_that_is_no_part_of_a_new_order_is_kept(node: StandIn, tmp_path: Path, note: str) -> None:
    command, output = [*subscribe_from(node, tmp_path / "cursor.json"), "--count=5"], tmp_path / "orders"
    with output.open("a") as file:
        subprocess.run(command, stdout=file, timeout=PATIENCE_S, check=True)
        output.write_text(before := (output.read_text() + note).rstrip())
        subprocess.run(command, stdout=file, timeout=PATIENCE_S, check=True)
    assert output.read_text().startswith(before + "\n7 5 ")


def test_a_line_that_another_command_is_writing_is_left_alone(node: StandIn, tmp_path: Path) -> None:
    command, output = [*subscribe_from(node, tmp_path / "cursor.json"), "--count=5"], tmp_path / "orders"
    with output.open("a") as file:
        subprocess.run(command, stdout=file, timeout=PATIENCE_S, check=True)
        with subprocess.Popen([BINARY, "subscribe", "--api", node.endpoint], stdout=file) as other:
            try:
                deadline = time.monotonic() + PATIENCE_S
                while len(node.streams) < 2:
                    assert time.monotonic() < deadline
                    time.sleep(0.01)
                # Stopped, it cannot give up on a stand-in that never answers it.
                other.send_signal(signal.SIGSTOP)
                output.write_text(before := output.read_text() + f"7 99 {99:032x} on_time")
                subprocess.run(command, stdout=file, timeout=PATIENCE_S, check=True)
            finally:
                other.kill()
    assert output.read_text().startswith(before)


@pytest.mark.parametrize(
    ("lock", "kind"),
    [(fcntl.flock, fcntl.LOCK_EX), (fcntl.flock, fcntl.LOCK_SH), (fcntl.lockf, fcntl.LOCK_SH)],
)
def test_a_cut_line_is_finished_under_a_jobs_own_lock(node: StandIn, tmp_path: Path, lock, kind: int) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    with output.open("a") as file, output.open() as job:
        cut_the_tenth_order(command, cursor, file)
        lock(job, kind)
        subprocess.run([*command, "--count=1"], stdout=file, timeout=PATIENCE_S, check=True)
    assert [int(it.split()[1]) for it in output.read_text().splitlines()] == list(range(11))
    assert all(it.split()[5:] == ["x" * 100] for it in output.read_text().splitlines())


def test_an_error_does_not_end_a_cut_line(node: StandIn, tmp_path: Path) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    with output.open("a") as file:
        cut_the_tenth_order(command, cursor, file)
        away = [BINARY, "subscribe", f"--api=unix:{tmp_path / 'no.sock'}", f"--cursor={cursor}"]
        assert subprocess.run(away, stdout=file, stderr=file, timeout=PATIENCE_S, check=False).returncode
    orders = [it for it in output.read_text().splitlines() if it.startswith("7 ")]
    assert [int(it.split()[1]) for it in orders] == list(range(9))


@pytest.mark.parametrize("notes", [1, 20_000])
def test_lines_that_follow_a_cut_order_hide_neither_it_nor_those_before(
    node: StandIn, tmp_path: Path, notes: int
) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    with output.open("a") as file:
        cut_the_tenth_order(command, cursor, file)
        print("a note\n" * notes, end="", file=file, flush=True)
        subprocess.run([*command, "--count=2"], stdout=file, timeout=PATIENCE_S, check=True)
    whole = [it for it in output.read_text().splitlines() if it.endswith(" " + "x" * 100)]
    assert [int(it.split()[1]) for it in whole] == list(range(11))


@pytest.mark.parametrize("order_bytes", [900, 4096])
def test_a_full_disk_cuts_no_line(node: StandIn, tmp_path: Path, order_bytes: int) -> None:
    command = subscribe_from(node, tmp_path / "cursor.json")
    node.feed = [(it + 1, frame(0x31, order(it, it)[5:-100] + b"x" * order_bytes)) for it in range(100)]
    (disk := tmp_path / "disk").mkdir()
    script = 'mount -t tmpfs -o size=32k none "$0" && ! "$@" >> "$0/orders" && cat "$0/orders"'
    done = subprocess.run(
        ["unshare", "-rm", "sh", "-c", script, disk, *command], capture_output=True, timeout=PATIENCE_S
    )
    assert b"No space left" in done.stderr and done.stdout.endswith(b" " + b"x" * order_bytes + b"\n")


def test_a_run_that_stops_early_at_another_node_forgets_no_order_of_the_file(
    node: StandIn, tmp_path: Path
) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    first, second, third = node.feed[:3]
    of_another = (9, frame(0x31, b"\x08" + order(0, 0)[6:]))

    def append(*feed: tuple[int, bytes], count: int) -> None:
        node.feed = list(feed)
        with output.open("a") as file:
            subprocess.run([*command, f"--count={count}"], stdout=file, timeout=PATIENCE_S, check=True)

    append(of_another, first, count=2)
    cursor.write_text('{"version":1,"cursor":{}}')
    append(first, second, of_another, count=1)
    append(of_another, third, count=1)
    assert [it[:3] for it in output.read_text().splitlines()] == ["8 0", "7 0", "7 1", "7 2"]
    assert "read_back_to" not in cursor.read_text()


@pytest.mark.parametrize("stands_again", [False, True])
def test_an_order_that_the_file_abandons_is_printed_again_only_if_it_stands(
    node: StandIn, tmp_path: Path, stands_again: bool
) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    abandoned, restart = frame(0x35, struct.pack("<HQQ", 7, 0, 1)), frame(0x34, struct.pack("<HQ", 7, 50))
    story = [order(0, 0), abandoned, restart, order(50, 0)]
    for feed in story, [order(0, 0)] if stands_again else story:
        cursor.write_text('{"version":1,"cursor":{}}')
        node.feed = [(99, it) for it in (*feed, frame(0x32, b""))]
        with output.open("a") as file:
            subprocess.run([*command, "--json", "--until-live"], stdout=file, timeout=PATIENCE_S, check=True)
    events = [json.loads(it) for it in output.read_text().splitlines()]
    told = [it.get("sequence", "abandoned") for it in events if it["type"] in ("order", "abandoned")]
    assert told == [0, "abandoned", 50] + [0] * stands_again
    assert json.loads(cursor.read_text())["cursor"] == {"7": 1 if stands_again else 51}


def test_a_plain_file_gets_no_retry_of_an_order_from_before_a_crash(node: StandIn, tmp_path: Path) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    abandoned, restart = frame(0x35, struct.pack("<HQQ", 7, 1, 3)), frame(0x34, struct.pack("<HQ", 7, 50))
    with output.open("a") as file:
        subprocess.run([*command, "--count=3"], stdout=file, timeout=PATIENCE_S, check=True)
        cursor.write_text('{"version":1,"cursor":{"7":3}}')
        other_text = frame(0x31, order(51, 2)[5:] + b"y")
        node.feed = [(99, it) for it in (abandoned, restart, order(50, 1), other_text)]
        subprocess.run([*command, "--count=1"], stdout=file, timeout=PATIENCE_S, check=True)
    assert [int(it.split()[1]) for it in output.read_text().splitlines()] == [0, 1, 2, 51]


def test_nor_of_one_that_the_replay_leaves_out(node: StandIn, tmp_path: Path) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    with output.open("a") as file:
        subprocess.run([*command, "--count=2"], stdout=file, timeout=PATIENCE_S, check=True)
        cursor.write_text('{"version":1,"cursor":{}}')
        # The first order stands, so the last is another under its id.
        restart = frame(0x34, struct.pack("<HQ", 7, 50))
        node.feed = [(99, it) for it in (order(0, 0), restart, order(50, 1), order(51, 0))]
        subprocess.run([*command, "--count=1"], stdout=file, timeout=PATIENCE_S, check=True)
    assert [int(it.split()[1]) for it in output.read_text().splitlines()] == [0, 1, 51]


def test_json_that_lacks_only_its_line_end_is_not_printed_again(node: StandIn, tmp_path: Path) -> None:
    command, output = subscribe_from(node, cursor := tmp_path / "cursor.json"), tmp_path / "orders"
    with output.open("a") as file:
        subprocess.run([*command, "--json", "--count=1"], stdout=file, timeout=PATIENCE_S, check=True)
        cursor.write_text('{"version":1,"cursor":{}}')
        output.write_text(output.read_text().rstrip().replace('"arrived_ns":0', '"arrived_ns":1'))
        subprocess.run([*command, "--json", "--count=1"], stdout=file, timeout=PATIENCE_S, check=True)
    events = map(json.loads, output.read_text().splitlines())
    assert [it["sequence"] for it in events if it["type"] == "order"] == [0, 1]


def cut_the_tenth_order(command, cursor, file):
    subprocess.run([*command, "--count=5"], stdout=file, timeout=PATIENCE_S, check=True)
    saved = cursor.read_text()
    subprocess.run([*command, "--count=5"], stdout=file, timeout=PATIENCE_S, check=True)
    cursor.write_text(saved)
    os.truncate(file.name, os.stat(file.name).st_size - 2)

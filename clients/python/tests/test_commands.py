"""What `evencast publish` does when its node or its reader fails it."""

import select
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from stand_in import StandIn, frame, stand_in
from venue import BINARY, PATIENCE_S

from evencast import EvencastError, NotSent, Publisher


@pytest.fixture
def node() -> Iterator[StandIn]:
    with stand_in() as running:
        yield running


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


@pytest.mark.parametrize("option", ["--id=7f", "--writer=maker", "--json"])
def test_an_order_with_an_age_is_never_published_as_a_new_one(node: StandIn, option: str) -> None:
    words = [BINARY, "publish", "buy", "--age=200", option, "--timeout=1", "--api", node.endpoint]
    done = subprocess.run(words, capture_output=True, timeout=PATIENCE_S)
    assert done.returncode == 2 and b"--age" in done.stderr and not node.streams


@pytest.mark.parametrize("other", ["--id=7f", "--retry=7f", "--fail-fast"])
@pytest.mark.parametrize("option", ["--standby", "--lease=2"])
def test_a_writers_option_is_never_ignored(node: StandIn, option: str, other: str) -> None:
    words = [BINARY, "publish", "buy", option, other, "--timeout=1", "--api", node.endpoint]
    done = subprocess.run(words, capture_output=True, timeout=PATIENCE_S)
    assert done.returncode == 2 and not node.streams


def test_a_last_line_with_no_end_is_an_order_only_in_a_file(node: StandIn, tmp_path: Path) -> None:
    command, path = [BINARY, "publish", "--api", node.endpoint], tmp_path / "orders.txt"
    path.write_bytes(b"buy 100 at 99\nsell 1")
    piped = subprocess.run(command, input=path.read_bytes(), capture_output=True, timeout=PATIENCE_S)
    assert (piped.returncode, piped.stdout.count(b"confirmed")) == (1, 1)
    assert b"line 2: it has no line end" in piped.stderr
    with path.open() as file:
        saved = subprocess.run(command, stdin=file, capture_output=True, timeout=PATIENCE_S)
    assert (saved.returncode, saved.stdout.count(b"confirmed")) == (0, 2)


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


@pytest.mark.parametrize("words", [["publish", "buy"], ["subscribe", "--from=beginning", "--until-live"]])
def test_the_commands_ask_for_a_steady_clock_first(node: StandIn, words: list[str]) -> None:
    node.feed = [(1, frame(0x32, b""))]
    subprocess.run([BINARY, *words, "--api", node.endpoint], check=True, timeout=PATIENCE_S)
    assert node.kinds[:2] == [0x01, 0x08]


def test_publishers_say_that_their_credential_has_been_withdrawn(node: StandIn) -> None:
    command, pipe = [BINARY, "publish", "--api", node.endpoint], subprocess.PIPE
    with (
        Publisher(node.endpoint, silence_limit_s=PATIENCE_S) as publisher,
        subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0) as process,
    ):
        try:
            process.stdin.write(b"buy\n")
            assert b"confirmed" in process.stdout.readline()
            node.greeting = frame(0x14, bytes([2]))
            node.cut()
            assert select.select([process.stderr], [], [], PATIENCE_S)[0]
            assert b"credential" in process.stderr.readline()
        finally:
            process.kill()
        deadline, error = time.monotonic() + PATIENCE_S, None
        while not (isinstance(error, NotSent) and "unauthorized" in str(error)):
            assert time.monotonic() < deadline
            with pytest.raises(EvencastError) as caught:
                publisher.publish(b"sell", timeout_s=0.1)
            error = caught.value

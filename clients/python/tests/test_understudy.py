"""A writer's understudy is there whenever the writer lives, and renews nothing once it does not."""

import ctypes
import os
import resource
import signal
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest
from secure import wait_until
from venue import PATIENCE_S, Venue

from evencast import Fenced, Writer
from evencast._vitals import Vitals

CRASH = """
resource.setrlimit(resource.RLIMIT_CORE, (-1, -1))
# A dump walks every page of a mapping that was written to. This one takes no memory, and no room on disk.
heap = mmap.mmap(-1, 8 << 40, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x4000)
heap[0] = 1
ctypes.string_at(0)
"""
SLOW_EXIT = """
class Heap:
    def __del__(self, sleep=ctypes.PyDLL(None).sleep):
        sleep(600)
sys.heap = Heap()
raise SystemExit
"""


@pytest.fixture(scope="module")
def venue():
    with Venue(1) as venue:
        yield venue


@contextmanager
def program(script, *arguments, **options):
    command = [sys.executable, "-c", script, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def open_writer(venue):
    return Writer("maker", venue.unix(0), lease_s=2, silence_limit_s=PATIENCE_S)


def outlast_a_long_call(writer):
    wait_until(lambda: writer._board.understudy_idle_s() < 0.2)
    ctypes.PyDLL(None).sleep(4)
    writer.publish(b"after", timeout_s=60)


@pytest.mark.parametrize("end", [CRASH, SLOW_EXIT], ids=["dumps core", "exits slowly"])
def test_a_lease_lapses_while_its_program_is_still_ending(venue, tmp_path, end):
    is_dumped_here = Path("/proc/sys/kernel/core_pattern").read_text()[0] not in "|@/"
    if end is CRASH and not (is_dumped_here and resource.getrlimit(resource.RLIMIT_CORE)[1] == -1):
        pytest.skip("this host would not dump the core into the test's folder")
    script = (
        "import ctypes, mmap, resource, sys, evencast\n"
        "writer = evencast.Writer('maker', sys.argv[1], lease_s=2); print(writer.number, flush=True)"
    )
    source = {"PYTHONPATH": str(Path(sys.modules["evencast"].__file__).parents[1])}
    with program(script + end, venue.unix(0), cwd=tmp_path, env=os.environ | source) as ending:
        number = int(ending.stdout.readline())
        with Writer("maker", venue.unix(0), lease_s=5, standby=True, timeout_s=PATIENCE_S) as standby:
            assert standby.number > number and ending.poll() is None


def test_a_process_that_never_runs_is_not_taken_to_live():
    """To an outsider it looks as one in a frozen cgroup does."""
    with (
        program("import time; print(flush=True); time.sleep(600)") as asleep,
        open(f"/proc/{asleep.pid}/stat", "rb") as thread_file,
    ):
        asleep.stdout.readline()
        vitals = Vitals(asleep.pid, thread_file.fileno())
        assert vitals.has_lived(0.2)
        wait_until(lambda: not vitals.has_lived(0.2))


def test_a_lease_outlasts_a_long_call_whatever_the_switch_interval(venue, caplog):
    usual_s = sys.getswitchinterval()
    with open_writer(venue) as writer:
        try:
            sys.setswitchinterval(10)
            writer.publish(b"before", timeout_s=60)
            outlast_a_long_call(writer)
        finally:
            sys.setswitchinterval(usual_s)
    assert not caplog.records


def test_one_that_stands_still_while_the_lease_lapses_is_reported(venue, caplog):
    with open_writer(venue) as writer:
        wait_until(lambda: writer._board.understudy_idle_s() < 0.2)
        writer._understudy._process.send_signal(signal.SIGSTOP)
        ctypes.PyDLL(None).sleep(5)
        with pytest.raises(Fenced):
            writer.publish(b"after", timeout_s=60)
    assert "'maker'" in caplog.text


def test_an_embedded_python_without_memfd_create_has_one(venue, monkeypatch, caplog):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    monkeypatch.setattr(sys, "executable", "/nowhere/engine")
    with open_writer(venue) as writer:
        outlast_a_long_call(writer)
    assert not caplog.records


@pytest.mark.parametrize(("fault", "cause"), [(signal.SIGKILL, "signal 9"), (signal.SIGSTOP, "it hung")])
def test_one_that_is_lost_is_reported_and_replaced(venue, monkeypatch, caplog, fault, cause):
    with open_writer(venue) as writer:
        wait_until(lambda: writer._board.understudy_idle_s() < 0.2)
        with monkeypatch.context() as patch:
            if fault == signal.SIGSTOP:
                patch.setattr("evencast._understudy._LONGEST_SILENCE_S", 2)
            writer._understudy._process.send_signal(fault)
            wait_until(lambda: caplog.records)
        outlast_a_long_call(writer)
    [warning] = caplog.messages
    assert "'maker'" in warning and cause in warning


def test_one_that_cannot_start_is_reported_and_tried_again(venue, monkeypatch, caplog):
    monkeypatch.setattr(sys, "executable", "/nowhere/python")
    with open_writer(venue) as writer:
        assert "/nowhere/python" in caplog.text
        writer.publish(b"meanwhile")
        monkeypatch.undo()
        outlast_a_long_call(writer)

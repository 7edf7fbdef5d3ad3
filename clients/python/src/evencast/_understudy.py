"""A small process that renews a writer's lease while one long call holds its interpreter's lock.

It goes on from where the writer's thread stuck, by the same rules, with the turns on their shared board. A
turn that both send counts once. `journal/understudy.md` gives the reasons.
"""

import atexit
import json
import logging
import math
import mmap
import os
import select
import subprocess
import sys
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import IO

from ._board import BOARD_BYTES, UnderstudysSide, WritersSide
from ._conditions import Opening
from ._connection import Target
from ._endpoints import Nodes
from ._publisher import Publisher, new_id
from ._turns import Turns, beat_of
from ._vitals import Vitals, open_own_thread

_START = "import sys; sys.path.append(sys.argv[1]); from evencast._understudy import main; main()"
# An understudy that is silent for this long is replaced. A busy machine may take seconds to start one.
_LONGEST_SILENCE_S = 10.0
# The least time between two starts. It doubles while understudies keep failing, up to the second figure.
_FIRST_REST_S, _LONGEST_REST_S = 0.1, 30.0
_MFD_CLOEXEC = 1
_LOG = logging.getLogger("evencast")
# An understudy ends when its pipe closes, so no forked worker may keep one open.
_PIPES: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _close_pipes() -> None:
    for pipe in _PIPES:
        pipe.close()


if sys.platform == "linux":
    os.register_at_fork(after_in_child=_close_pipes)
    # A program that has ended can take long to free its memory, and is no writer meanwhile.
    atexit.register(_close_pipes)


class Understudy:
    """The writer's side, which keeps one such process running, and logs a warning whenever it has none."""

    def __init__(self, nodes: Nodes, firm: int, opening: Opening) -> None:
        target = nodes.target
        ca_file = target.ca_file and os.path.abspath(target.ca_file)
        terms = [target.endpoints(), target.credential, target.silence_limit_s, ca_file]
        self._part, self._opening = [os.getpid(), nodes.venue, firm, terms], opening
        self._process: subprocess.Popen[bytes] | None = None
        self._file: IO[bytes] | None = None
        self._started_at, self._rest_s = -math.inf, 0.0
        try:
            self._file = _new_memory_file()
            self._file.truncate(BOARD_BYTES)
            memory = mmap.mmap(self._file.fileno(), BOARD_BYTES)
        except (OSError, AttributeError, ImportError) as error:
            self.close()
            self._report(f"it can have no understudy: {error}")
            memory = mmap.mmap(-1, BOARD_BYTES)
        self.board = WritersSide(memory, lambda: self._lose("it hung"))

    def keep(self) -> None:
        """Starts the process, or replaces it. The writer's thread calls this at each turn."""
        now = time.monotonic()
        if process := self._process:
            # Only silence prompts a system call, which would hand the interpreter to another thread.
            silent_s = self._silent_s()
            if (
                silent_s < beat_of(self._opening.lease_ms) / 2
                or process.stdin is None
                or process.stdin.closed
            ):
                return
            if (status := process.poll()) is not None:
                self._lose(f"it was killed by signal {-status}" if status < 0 else f"it exited with {status}")
            elif silent_s > _LONGEST_SILENCE_S:
                self._lose("it hung")
        if self._file and not self._process and now >= self._started_at + self._rest_s:
            is_failing = now < self._started_at + 2 * _LONGEST_REST_S
            self._rest_s = min(2 * self._rest_s, _LONGEST_REST_S) if is_failing else _FIRST_REST_S
            self._started_at = now
            try:
                self._launch(self._file)
            except (OSError, RuntimeError) as error:
                self._report(f"its understudy did not start, and will be tried again: {error}")

    def report_silence(self) -> None:
        """A lease can run out long before a silent understudy is given up for lost."""
        if self._process and (silent_s := self._silent_s()) > self._opening.lease_ms / 1000 / 2:
            self._report(f"its understudy has not run for {silent_s:.1f} s")

    def _silent_s(self) -> float:
        return min(self.board.understudy_idle_s(), time.monotonic() - self._started_at)

    def _launch(self, file: IO[bytes]) -> None:
        part = [*self._part, self._opening.name, self._opening.lease_ms, self.board.hand_on()]
        file.truncate(BOARD_BYTES)
        os.pwrite(file.fileno(), json.dumps(part).encode(), BOARD_BYTES)
        with open_own_thread() as thread_file:
            files = [file.fileno(), thread_file.fileno()]
            self._process = subprocess.Popen(
                [_interpreter(), "-IS", "-c", _START, Path(__file__).parents[1], *map(str, files)],
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                pass_fds=files,
                start_new_session=True,
            )
        _PIPES.update(filter(None, [self._process.stdin]))

    def _lose(self, cause: str) -> None:
        self._kill()
        self._report(f"it has lost its understudy, and will start another: {cause}")

    def _report(self, trouble: str) -> None:
        _LOG.warning(
            "A long call that holds the interpreter would end the lease of the writer %r, since %s",
            self._opening.name,
            trouble,
        )

    def _kill(self) -> None:
        if process := self._process:
            self._process = None
            with process:
                process.kill()

    def close(self) -> None:
        self._kill()
        if file := self._file:
            self._file = None
            file.close()


def _new_memory_file() -> IO[bytes]:
    if sys.platform != "linux":
        raise OSError("only Linux tells a busy process from one that has stopped")
    if hasattr(os, "memfd_create"):
        return open(os.memfd_create("evencast-writer"), "r+b", 0)
    # A Python that was built against an old C library, as conda-forge's are, usually runs on a newer one.
    import ctypes

    if (number := ctypes.CDLL(None, use_errno=True).memfd_create(b"evencast-writer", _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return open(number, "r+b", 0)


def _interpreter() -> Path:
    """A program that embeds Python may give its own path as `sys.executable`, and must not run again."""
    if (own := Path(sys.executable or "")).name.startswith("python"):
        return own
    return Path(sys.base_exec_prefix, "bin", f"python{sys.version_info.major}.{sys.version_info.minor}")


class _Spell(Publisher):
    """It acts for the writer while `is_needed`."""

    def __init__(self, nodes: Nodes, turns: Turns, is_needed: Callable[[], bool]) -> None:
        self._turns, self._is_needed = turns, is_needed
        self._start(nodes, None, turns, turns.tick_s)

    def _take_turn(self) -> None:
        if self._turns.ended or not self._is_needed():
            self._turns.give_up("the understudy's spell is over")
            self._is_closing = True
        else:
            super()._take_turn()


def main() -> None:
    with open(int(sys.argv[2]), "rb") as file:
        memory = mmap.mmap(file.fileno(), BOARD_BYTES)
        file.seek(BOARD_BYTES)
        parent, venue, firm, (endpoints, *terms), name, lease_ms, renewed = json.load(file)
    board, vitals = UnderstudysSide(memory, renewed), Vitals(parent, int(sys.argv[3]))
    opening, beat_s = Opening(name, 0, lease_ms, False), beat_of(lease_ms)

    def is_needed(after_s: float = 0.0) -> bool:
        if select.select([sys.stdin], [], [], after_s)[0] or os.getppid() != parent:
            os._exit(0)
        try:
            lives = vitals.has_lived(beat_s + board.switch_interval_s())
        except OSError:
            # The writer's thread has ended, or nothing here can show that it has not.
            os._exit(1)
        board.note_awake()
        return lives and board.idle_s() >= beat_s

    while True:
        if is_needed(beat_s / 4):
            first = board.endpoint()
            nodes = Nodes(Target(endpoints[first:] + endpoints[:first], *terms), venue=venue)
            turns = Turns(firm, opening, board, has_other_nodes=nodes.has_others, new_id=new_id)
            turns.resume(*board.take_over())
            with _Spell(nodes, turns, is_needed)._ended:
                pass

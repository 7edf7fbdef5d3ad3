"""A small process that renews a writer's lease while one long call holds its interpreter's lock.

It sends only empty turns, and only after the writer's last order, so it can displace none. A turn that
both send counts once. `journal/understudy.md` gives the reasons.
"""

import json
import mmap
import os
import select
import subprocess
import sys
import threading
import time
import weakref
from contextlib import closing, suppress
from pathlib import Path
from typing import IO

from . import _conditions, _wire
from ._connection import Connection, Target
from ._errors import Rejected
from ._pending import RENEWAL

# The places of the numbers that the two share. Only the understudy writes the last.
_AWAKE_NS, _ENDPOINT, _NUMBER, _SETTLED, _LAST_TURN, _LAST_ORDER, _RENEWED = range(7)
_BOARD_BYTES = 56
_START = "import sys; sys.path.append(sys.argv[1]); from evencast._understudy import main; main()"
# An understudy ends when its pipe closes, so no forked worker may keep one open.
_PIPES: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _close_pipes() -> None:
    for pipe in _PIPES:
        pipe.close()


if sys.platform == "linux":
    os.register_at_fork(after_in_child=_close_pipes)


class Understudy:
    """The writer's side. Until `start`, and where no process can be started, it renews nothing."""

    def __init__(self) -> None:
        self._board = memoryview(bytearray(_BOARD_BYTES)).cast("Q")
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, target: Target, name: str, beat_s: float) -> None:
        # Only Linux tells a stopped process from a busy one, and an embedding program is no interpreter.
        if sys.platform != "linux" or not Path(sys.executable or "").name.startswith("python"):
            return
        with suppress(OSError, AttributeError), open(os.memfd_create("evencast-writer"), "r+b", 0) as file:
            ca_file = target.ca_file and os.path.abspath(target.ca_file)
            terms = [target.endpoints(), target.credential, target.silence_limit_s, ca_file]
            file.write(bytes(_BOARD_BYTES) + json.dumps([os.getpid(), name, beat_s, terms]).encode())
            self._board = memoryview(mmap.mmap(file.fileno(), _BOARD_BYTES)).cast("Q")
            self._process = subprocess.Popen(
                [sys.executable, "-IS", "-c", _START, Path(__file__).parents[1], str(file.fileno())],
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                pass_fds=[file.fileno()],
                start_new_session=True,
            )
            _PIPES.update(filter(None, [self._process.stdin]))

    def close(self) -> None:
        if process := self._process:
            self._process = None
            with process:
                process.kill()

    def note_awake(self, number: int | None, settled: int, last_turn: int) -> None:
        """With no number, the writer has no lease to renew."""
        board = self._board
        board[_AWAKE_NS], board[_SETTLED], board[_LAST_TURN] = time.monotonic_ns(), settled, last_turn
        board[_NUMBER] = number or 0

    def note_endpoint(self, place: int) -> None:
        self._board[_ENDPOINT] = place

    def has_renewed(self, turn: int) -> bool:
        return turn <= self._board[_RENEWED]

    def leaves_to_an_order(self, turn: int) -> bool:
        return _claim(self._board, _LAST_ORDER, _RENEWED, turn)


def _claim(board: memoryview, own: int, theirs: int, turn: int) -> bool:
    """Of two that claim a turn at once, one at most gets it. A stuck writer could be holding a lock."""
    if turn <= board[theirs]:
        return False
    board[own] = turn
    # Taking any lock keeps the processor from reading before it has written.
    with threading.Lock():
        return board[theirs] < turn


def main() -> None:
    with open(int(sys.argv[2]), "rb") as file:
        board = memoryview(mmap.mmap(file.fileno(), _BOARD_BYTES)).cast("Q")
        file.seek(_BOARD_BYTES)
        parent, name, beat_s, terms = json.load(file)

    def is_needed_after(wait_s: float) -> bool:
        if select.select([sys.stdin], [], [], wait_s)[0] or os.getppid() != parent:
            sys.exit()
        if not board[_NUMBER] or time.monotonic_ns() - board[_AWAKE_NS] < beat_s * 1e9:
            return False
        return Path(f"/proc/{parent}/stat").read_bytes().rpartition(b")")[2].split()[0] not in b"Tt"

    nodes = Target(*terms).each()
    while True:
        failures = 0
        while is_needed_after(beat_s / 4):
            node, failures = nodes[(board[_ENDPOINT] + failures) % len(nodes)], failures + 1
            with suppress(OSError, Rejected), closing(Connection(node)) as link:
                sent = _renew(link, board, name, 0)
                while is_needed_after(beat_s):
                    sent = _renew(link, board, name, sent)
                break


def _renew(link: Connection, board: memoryview, name: str, sent: int) -> int:
    """Sends a new turn, after the renewals that the writer may have had no time to send. Gives that turn."""
    link.read(0)
    if any(isinstance(it, _wire.Refusing) for it in link.messages):
        raise ConnectionError
    link.messages.clear()
    last = max(board[_LAST_TURN], board[_LAST_ORDER], board[_RENEWED]) + 1
    if not _claim(board, _RENEWED, _LAST_ORDER, last):
        return sent
    for turn in range(max(sent, board[_SETTLED], board[_LAST_ORDER]) + 1, last + 1):
        conditions = _conditions.encode(None, _conditions.Turn(name, board[_NUMBER], turn))
        link.output += _wire.publish(RENEWAL, b"", 2**64 - 1, False, False, conditions)
    link.send()
    return last

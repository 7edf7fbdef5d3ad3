"""A small process that renews a writer's lease while one long call holds its interpreter's lock.

It goes on from where the writer's thread stuck, by the same rules, with the turns on their shared board. A
turn that both send counts once. `journal/understudy.md` gives the reasons.
"""

import json
import mmap
import os
import select
import subprocess
import sys
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO

from ._board import BOARD_BYTES, UnderstudysSide, WritersSide
from ._conditions import Opening
from ._connection import Target
from ._endpoints import Nodes
from ._publisher import Publisher, new_id
from ._turns import Turns, beat_of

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
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, nodes: Nodes, firm: int, opening: Opening) -> WritersSide:
        return WritersSide(self._launch(nodes, firm, opening) or mmap.mmap(-1, BOARD_BYTES), self.close)

    def _launch(self, nodes: Nodes, firm: int, opening: Opening) -> mmap.mmap | None:
        # Only Linux tells a stopped process from a busy one, and an embedding program is no interpreter.
        if sys.platform != "linux" or not Path(sys.executable or "").name.startswith("python"):
            return None
        target = nodes.target
        with suppress(OSError, AttributeError), open(os.memfd_create("evencast-writer"), "r+b", 0) as file:
            ca_file = target.ca_file and os.path.abspath(target.ca_file)
            terms = [target.endpoints(), target.credential, target.silence_limit_s, ca_file]
            part = [os.getpid(), nodes.venue, firm, opening.name, opening.lease_ms, terms]
            os.pwrite(file.fileno(), json.dumps(part).encode(), BOARD_BYTES)
            memory = mmap.mmap(file.fileno(), BOARD_BYTES)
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
            return memory
        return None

    def close(self) -> None:
        if process := self._process:
            self._process = None
            with process:
                process.kill()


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
        board = UnderstudysSide(mmap.mmap(file.fileno(), BOARD_BYTES))
        file.seek(BOARD_BYTES)
        parent, venue, firm, name, lease_ms, (endpoints, *terms) = json.load(file)
    opening, beat_s = Opening(name, 0, lease_ms, False), beat_of(lease_ms)

    def is_needed(after_s: float = 0.0) -> bool:
        if select.select([sys.stdin], [], [], after_s)[0] or os.getppid() != parent:
            os._exit(0)
        if board.idle_s() < beat_s:
            return False
        return Path(f"/proc/{parent}/stat").read_bytes().rpartition(b")")[2].split()[0] not in b"Tt"

    while True:
        if is_needed(beat_s / 4):
            first = board.endpoint()
            nodes = Nodes(Target(endpoints[first:] + endpoints[:first], *terms), venue=venue)
            turns = Turns(firm, opening, board, has_other_nodes=nodes.has_others, new_id=new_id)
            turns.resume(*board.take_over())
            with _Spell(nodes, turns, is_needed)._ended:
                pass

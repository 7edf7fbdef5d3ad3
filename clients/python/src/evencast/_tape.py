"""Reads the tape: the same numbered blocks at every node, each once, across lost connections."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Self, TypeVar

from . import _wire
from ._blocks import Block, Columns, Lacking, Part, TapeStopped, Taping, joined
from ._connection import Connection, Endpoints, Target, is_the_nodes
from ._endpoints import Nodes, Useless
from ._errors import Rejected, TooOld
from ._events import Disconnected, Heartbeat
from ._members import Members
from ._tls import CaFile

_LONGEST_WAIT_S = 0.5
# Even an idle tape has a block for each heartbeat, so after so many the next node is tried.
_MOST_IDLE_BEATS = 3

_CANNOT_SELECT = "the node is of a release that cannot select from its tape"

_Form = TypeVar("_Form")


class Tape:
    """Iterate over it for the blocks, from number `start`, from the time `since_ns`, or else from the next.

    With `prefixes`, the node sends only the orders that begin with one of them.

    Give the hash of the block before `start` as `parent`, and a node that has another tape is rejected. Only
    the first connection is not retried. An exception from a signal's handler loses no block.
    """

    def __init__(
        self,
        endpoint: Endpoints = None,
        *,
        start: int | None = None,
        parent: str | None = None,
        since_ns: int | None = None,
        prefixes: Iterable[bytes] = (),
        credential: str | None = None,
        ca_file: CaFile = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        if start is not None and not 0 <= start < 2**64:
            raise ValueError(f"start is a block's number, not {start!r}")
        is_a_time = isinstance(since_ns, int) and 0 <= since_ns < 2**63
        if since_ns is not None and (start is not None or not is_a_time):
            raise ValueError("since_ns is whole nanoseconds since 1970, and takes the place of start")
        self._prefixes = _wire.checked_prefixes(prefixes)
        self._nodes = Nodes(Target(endpoint, credential, silence_limit_s, ca_file), takes_archives=True)
        self._idle_beats = 0
        self._parent, self._is_closed = parent, False
        # It is kept until the first block, since a node that lacks that block cannot say which it is.
        self._since_ns = since_ns
        self._link: Connection | None
        self._link, self._next = self._nodes.connect(lambda it: self._begin(it, start, since_ns))

    def _begin(self, connection: Connection, start: int | None, since_ns: int | None) -> int:
        connection.send(_wire.select(since_ns, self._prefixes) + _wire.tape(start))
        while not isinstance(message := connection.receive(), Taping):
            if isinstance(message, _wire.Invalid):
                raise Rejected(_CANNOT_SELECT)
            self._idle_beats += isinstance(message, Heartbeat)
            self._check_beats()
        self._idle_beats = 0
        return message.next

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Block]:
        while event := self.receive():
            # Not `isinstance`, since a signal's handler could run after that call, and lose the block.
            if event.__class__ is Block:
                yield event

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Block:
        from ._asyncio import next_event

        while event := await next_event(self.receive, lambda: self._link, lambda: self._is_closed):
            if isinstance(event, Block):
                return event
        raise StopAsyncIteration

    def columns(self) -> Iterator[Columns]:
        """The same blocks with no object for each order, for a fast replay."""
        while event := self._receive(None, lambda columns: columns):
            if event.__class__ is Columns:
                yield event

    @property
    def cursor(self) -> int:
        """The number of the next block. It serves as a `start` on any node."""
        return self._next

    def receive(self, timeout_s: float | None = None) -> Block | TapeStopped | Disconnected | None:
        """The next block or the reason why none comes, or `None` once the timeout is over or it is closed."""
        return self._receive(timeout_s, Columns.block)

    def _receive(
        self, timeout_s: float | None, form: Callable[[Columns], _Form]
    ) -> _Form | TapeStopped | Disconnected | None:
        deadline = float("inf") if timeout_s is None else time.monotonic() + timeout_s
        has_waited = False
        while not self._is_closed:
            if link := self._link:
                event, left = self._peek(link)
                if isinstance(event, Columns):
                    block = form(event)
                    self._nodes.handle_service()
                    # No call comes between these and the return, so no signal's handler can.
                    self._next, self._parent, self._since_ns = event.number + 1, event.hash, None
                    link.messages = left
                    return block
                if isinstance(event, Exception):
                    return self._leave(link, event)
                link.messages = left
                if event:
                    return event
            left_s = deadline - time.monotonic()
            if has_waited and left_s <= 0:
                break
            has_waited = True
            if lost := self._wait(link, min(max(left_s, 0), _LONGEST_WAIT_S)):
                return lost
        return None

    def close(self) -> None:
        self._is_closed = True
        self._nodes.stop_searching()
        if link := self._link:
            link.close()

    def _peek(
        self, link: Connection
    ) -> tuple[Columns | TapeStopped | Exception | None, deque[_wire.Message]]:
        """The first event that has come whole, and the messages that are then left."""
        left = link.messages.copy()
        parts: list[Part] = []
        members: list[Members] = []
        while left:
            match left.popleft():
                case Lacking(first):
                    return Rejected("the node cannot read that block") if first is None else TooOld(
                        first
                    ), left
                case Taping(first) if self._since_ns is not None:
                    self._next = first
                case Heartbeat():
                    self._idle_beats += 1
                case _wire.Invalid():
                    return Rejected(_CANNOT_SELECT), left
                case Members() as told:
                    members = [told]
                case TapeStopped() as stopped if not parts and not members:
                    return stopped, left
                case Part(block, has_more) as part:
                    if block.number != self._next or self._parent not in (None, block.parent):
                        fault = f"the node's block {self._next} does not follow the one before it"
                        return Rejected(fault), left
                    parts.append(Part(block.completed(members.pop()), has_more) if members else part)
                    self._idle_beats = 0
                    if not has_more:
                        return joined([it.columns for it in parts]), left
        left.extend([*parts, *members])
        return None, left

    def _check_beats(self) -> None:
        if self._idle_beats > _MOST_IDLE_BEATS and self._nodes.has_others:
            self._idle_beats = 0
            raise Useless("the node gets no blocks")

    def _leave(self, link: Connection, error: Exception) -> Disconnected:
        self._link, self._idle_beats = None, 0
        link.close()
        self._nodes.leave(error)
        return Disconnected(str(error))

    def _wait(self, link: Connection | None, timeout_s: float) -> Disconnected | None:
        if link:
            try:
                self._check_beats()
                link.send()
                link.read(timeout_s)
            except Exception as error:
                if not is_the_nodes(error):
                    raise
                return None if self._is_closed else self._leave(link, error)
        elif connection := self._nodes.find(timeout_s):
            start = self._next if self._since_ns is None else None
            connection.output += _wire.select(self._since_ns, self._prefixes) + _wire.tape(start)
            self._link = connection
        return None

"""Reads every order in the venue once, across lost connections."""

import time
from collections.abc import Iterator, Mapping
from typing import Any, Literal, Self

from . import _wire
from ._connection import RECONNECT_PAUSE_S, Connection, Target
from ._cursor import Cursor
from ._errors import Rejected
from ._events import Abandoned, Disconnected, Event, Heartbeat, Order
from ._node_clock import NodeClock


class Subscriber:
    """An iterator of events, for one thread.

    A lost connection is told as `Disconnected`, and then made again for as long as that takes. Only the
    first connection is not retried. `start` may be what an earlier subscriber's `save` returned, on any node.
    """

    def __init__(
        self,
        endpoint: str | None = None,
        *,
        start: Literal["now", "beginning"] | Mapping[int, int] | Mapping[str, Any] = "now",
        credential: str | None = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        if isinstance(start, str) and start not in ("now", "beginning"):
            raise ValueError(f"start is 'now', 'beginning' or a cursor, not {start!r}")
        self._cursor = Cursor({} if isinstance(start, str) else start)
        request = _wire.subscribe(None if start == "now" else self._cursor.positions)
        self._target = Target(endpoint, credential, silence_limit_s)
        self._is_closed = False
        self._clock = NodeClock()
        connection = Connection(self._target)
        connection.send(request)
        early = []
        try:
            while not isinstance(message := connection.receive(), _wire.Subscribed):
                early.append(message)
                if isinstance(message, Heartbeat):
                    self._clock.handle_heartbeat(time.time_ns(), message)
        except BaseException:
            connection.close()
            raise
        connection.messages.extendleft(reversed(early))
        self._connection: Connection | None = connection
        self._venue = connection.welcome.venue
        self._cursor.positions = message.cursor

    @property
    def cursor(self) -> dict[int, int]:
        """Each publisher's next sequence number, just past the last event that was returned.

        It serves as a `start`, but after lost disks it can miss or repeat orders. Resume from `save` instead.
        """
        return dict(self._cursor.positions)

    def save(self, *, brief: bool = False) -> dict[str, Any]:
        """A `start` from which another process goes on exactly as this one would. It can be kept as JSON.

        It takes 27 bytes for each order of the last 100 s. A `brief` one is small, to save often: it misses
        nothing, but shows an order again if that is later abandoned and retried.
        """
        return self._cursor.save(brief)

    def orders(self) -> Iterator[Order]:
        """The orders alone. This passes over gaps, forks and changes of health in silence."""
        admit, judge = self._cursor.admit_order, self._clock.judge
        for event in self:
            if isinstance(event, Order):
                yield event
            # The orders that were read with it take a shorter way.
            while (connection := self._connection) and connection.messages and not self._is_closed:
                if type(order := connection.messages[0]) is not Order:
                    break
                connection.messages.popleft()
                if admit(order):
                    judge(time.time_ns(), order)
                    yield order

    def receive(self, timeout_s: float | None = None) -> Event | None:
        """The next event, or `None` once the timeout is over or the subscriber is closed."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        has_waited = False
        while not self._is_closed:
            while self._connection and self._connection.messages:
                event = self._connection.messages.popleft()
                if isinstance(event, Event) and self._cursor.admit(event):
                    if isinstance(event, Order):
                        self._clock.judge(time.time_ns(), event)
                    elif isinstance(event, Heartbeat):
                        self._clock.handle_heartbeat(time.time_ns(), event)
                    elif isinstance(event, Abandoned) and self._cursor.must_resubscribe(event):
                        self._connection.close()
                        self._connection = None
                    return event
            left_s = 1.0 if deadline is None else max(deadline - time.monotonic(), 0)
            if has_waited and not left_s:
                break
            has_waited = True
            if not self._connection:
                self._reconnect(pause_s=min(left_s, RECONNECT_PAUSE_S))
                continue
            try:
                self._connection.send()
                self._connection.read(min(left_s, 1.0))
            except OSError as error:
                self._connection.close()
                self._connection = None
                return Disconnected(str(error))
        return None

    def close(self) -> None:
        self._is_closed = True
        if self._connection:
            self._connection.close()

    def _reconnect(self, pause_s: float) -> None:
        try:
            connection = Connection(self._target)
        except OSError:
            time.sleep(pause_s)
            return
        if connection.welcome.venue != self._venue:
            connection.close()
            raise Rejected("a node of another venue now answers at this address")
        connection.send(_wire.subscribe(self._cursor.positions))
        self._connection = connection

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        if (event := self.receive()) is None:
            raise StopIteration
        return event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

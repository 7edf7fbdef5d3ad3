"""Reads every order in the venue once, across lost connections."""

import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal, Self

from . import _wire
from ._connection import Connection, Endpoints, Target, is_the_nodes
from ._cursor import Cursor
from ._endpoints import Nodes
from ._errors import Diverged, LostOrders, Rejected
from ._events import Abandoned, Disconnected, Event, Gap, Health, Heartbeat, Live, Order, Superseded
from ._node_clock import NodeClock, SteadyClock
from ._tls import CaFile

# Even a poll waits so long for the node's time, or the caller's own pause would pass for the way to the node.
_NEAR_ANSWER_S = 0.001


class Subscriber:
    """An iterator of events, for one thread.

    A lost connection is told as `Disconnected`, and then made again for as long as that takes. Only the
    first connection is not retried. `start` may be what an earlier subscriber's `save` returned, on any node.
    With `prefixes`, the node sends only the orders that begin with one of them.

    An exception from a signal's handler loses no event, and a forked child makes its own connection.
    """

    def __init__(
        self,
        endpoint: Endpoints = None,
        *,
        start: Literal["now", "beginning"] | Mapping[str, Any] = "now",
        prefixes: Iterable[bytes] = (),
        credential: str | None = None,
        ca_file: CaFile = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        if isinstance(start, str) and start not in ("now", "beginning"):
            raise ValueError(f"start is 'now', 'beginning' or a cursor, not {start!r}")
        self._cursor = Cursor({} if isinstance(start, str) else start)
        self._prefixes = _wire.checked_prefixes(prefixes)
        request = _wire.select(None, self._prefixes)
        request += _wire.subscribe(None if start == "now" else self._cursor.positions)
        self._nodes = Nodes(Target(endpoint, credential, silence_limit_s, ca_file))
        self._is_closed = self._is_receiving = self._wants_time = False
        # The events that the cursor has made of the node's `Abandoned`.
        self._withdrawals, self._may_have_orphans = deque[Abandoned | Superseded | Gap](), True
        self._now_ns, began_ns = SteadyClock().now_ns, time.monotonic_ns()
        self._link: Connection | None
        self._link, self._cursor.positions = self._nodes.connect(
            lambda it: self._begin(it, request, began_ns)
        )
        self._cursor.venue = self._nodes.venue

    def _begin(self, connection: Connection, request: bytes, began_ns: int) -> dict[int, int]:
        self._clock, greeted_ns, early = NodeClock(), time.monotonic_ns(), []
        if self._cursor.venue not in (None, venue := connection.welcome.venue):
            raise Rejected(f"the cursor is of the venue {self._cursor.venue!r}, but the node is of {venue!r}")
        history = _wire.history(venue, self._cursor.begin_subscription())
        copies = _wire.copies(self._cursor.unknown())
        connection.send(_wire.steady() + copies + history + request)
        while not isinstance(message := connection.receive(), _wire.Subscribed):
            early.append(message)
            if isinstance(message, Heartbeat):
                self._clock.handle_heartbeat(self._now_ns(), message)
        self._clock.round_trip_ns = min(greeted_ns - began_ns, time.monotonic_ns() - greeted_ns)
        connection.messages.extendleft(reversed(early))
        return message.cursor

    @property
    def cursor(self) -> dict[int, int]:
        """Each publisher's next sequence number, just past the last event that was returned.

        That is not enough to resume from. Use `save` for that.
        """
        return dict(self._cursor.positions)

    def save(self, *, brief: bool = False) -> dict[str, Any]:
        """A `start` from which another process goes on exactly as this one would. It can be kept as JSON.

        It takes 27 bytes for each order of the last 100 s. A `brief` one is small, to save often: it leaves
        out the orders that are on the tape, which cannot come again.
        """
        return self._cursor.save(brief)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        from ._asyncio import next_event

        if event := await next_event(self.receive, lambda: self._link, lambda: self._is_closed):
            return event
        raise StopAsyncIteration

    def orders(self, *, with_expired: bool = False, ignore_losses: bool = False) -> Iterator[Order]:
        """The orders alone, each once, and none that is marked `expired`.

        It raises `LostOrders` at a `Gap` or an `Abandoned`. Another call goes on from there, but never gives
        an order again, so a program that undoes orders must iterate over the subscriber itself.
        """
        # No call comes between an event and its telling, since a signal's handler could run there.
        lost = LostOrders()
        while event := self.receive():
            if event.__class__ is Order:
                is_stale = event.expired and not with_expired
                if not (is_stale or event.repeat or (event.writer and not event.data)):
                    yield event
            elif event.__class__ in (Gap, Abandoned) and not ignore_losses:
                lost.args = (event,)
                raise lost

    def receive(self, timeout_s: float | None = None) -> Event | None:
        """The next event, or `None` once the timeout is over or the subscriber is closed."""
        if self._is_receiving:
            raise RuntimeError("`receive` is already running, in another thread or under a signal's handler")
        try:
            self._is_receiving = True
            return self._receive(None if timeout_s is None else time.monotonic() + timeout_s)
        finally:
            self._is_receiving = False

    def close(self) -> None:
        self._is_closed = True
        self._nodes.stop_searching()
        if link := self._link:
            link.close()

    def _receive(self, deadline: float | None) -> Event | None:
        """Between the cursor's move past an event and its return, there is no call and no loop. So no
        signal's handler runs there, and an event is either returned or still to come."""
        if self._cursor.must_resubscribe:
            self._disconnect()
            self._cursor.must_resubscribe = False
        has_waited = False
        while not self._is_closed:
            if self._may_have_orphans and not self._withdrawals:
                self._withdrawals, self._may_have_orphans = deque(self._cursor.copies.orphans()), False
            if self._withdrawals:
                return self._next_withdrawal()
            link = self._link
            while link and link.messages:
                event = link.messages[0]
                if isinstance(event, Order):
                    self._clock.judge(self._now_ns(), event)
                    # The node sends stubs of some of the others, for the cursor's sake.
                    is_wanted = not self._prefixes or event.data.startswith(self._prefixes)
                    is_news = self._cursor.admit_order(event) and is_wanted
                elif isinstance(event, Abandoned):
                    if widened := self._cursor.widen(event):
                        self._disconnect()
                    self._withdraw(*widened or (event, None))
                    del link.messages[0]
                    return self._next_withdrawal()
                else:
                    self._wants_time |= self._should_ask_time(event)
                    if isinstance(event, _wire.Skew):
                        self._clock.skew_ns = event.skew_ns
                    elif isinstance(event, _wire.Final):
                        self._cursor.confirm(event.cursor)
                    elif isinstance(event, Health):
                        link.handle_health(event)
                    elif isinstance(event, Gap):
                        event = self._cursor.widen_gap(event)
                    elif isinstance(event, Live):
                        self._nodes.handle_service()
                    elif isinstance(event, Heartbeat):
                        event = Heartbeat(event.time_ns + self._clock.skew_ns)
                    is_news = isinstance(event, Event) and self._cursor.admit(event)
                del link.messages[0]
                if is_news:
                    return event  # type: ignore[return-value]
            left_s = 1.0 if deadline is None else min(max(deadline - time.monotonic(), 0), 1.0)
            if self._wants_time and link:
                self._wants_time = False
                link.output += _wire.ask_time(self._now_ns())
                left_s = max(left_s, _NEAR_ANSWER_S)
            if has_waited and not left_s:
                break
            has_waited = True
            if not link:
                self._adopt(self._nodes.find(left_s))
            elif lost := self._wait(link, left_s):
                return lost
        return None

    def _wait(self, link: Connection, timeout_s: float) -> Disconnected | None:
        if better := self._nodes.find_instead(self._nodes.better_than(link)):
            self._disconnect()
            self._adopt(better)
            return Disconnected("the node is cut off, behind or not confirming, and another is not")
        try:
            link.send()
            link.read(timeout_s)
        except Exception as error:
            if not is_the_nodes(error):
                raise
            if not self._is_closed:
                self._disconnect()
                if isinstance(error, Diverged) and error.publisher in self._cursor.confirmed:
                    self._go_back(error, link)
                else:
                    self._nodes.leave(error)
                return Disconnected(str(error))
        return None

    def _go_back(self, error: Diverged, link: Connection) -> None:
        """The publisher has signed two versions. They can differ only past what is on the tape."""
        publisher = error.publisher
        lost = Abandoned(publisher, self._cursor.confirmed[publisher], self._cursor.positions[publisher])
        if lost.start < lost.end:
            self._withdraw(lost)
        else:
            # The node has the false one, until it reads that block.
            self._nodes.leave_to_catch_up(error, link.fitness)

    def _withdraw(self, lost: Abandoned, gap: Gap | None = None) -> None:
        if not self._cursor.can_undo(lost.publisher, lost.start):
            raise Diverged(lost.publisher)
        parts = self._cursor.copies.divide(lost)
        self._withdrawals, self._may_have_orphans = deque([*parts, gap] if gap else parts), True

    def _next_withdrawal(self) -> Event:
        self._cursor.admit(event := self._withdrawals[0])
        del self._withdrawals[0]
        return event

    def _should_ask_time(self, message: _wire.Message) -> bool:
        if isinstance(message, _wire.Time):
            return self._clock.handle_time(self._now_ns(), message.asked_ns, message.time_ns)
        return isinstance(message, Heartbeat) and self._clock.handle_heartbeat(self._now_ns(), message)

    def _disconnect(self) -> None:
        link, self._link = self._link, None
        if link:
            link.close()

    def _adopt(self, connection: Connection | None) -> None:
        if connection:
            self._clock.handle_reconnection()
            history = _wire.history(connection.welcome.venue, self._cursor.begin_subscription())
            connection.output += _wire.steady() + _wire.ask_time(self._now_ns())
            connection.output += _wire.copies(self._cursor.unknown()) + _wire.select(None, self._prefixes)
            connection.output += history + _wire.subscribe(self._cursor.positions)
            self._link = connection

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

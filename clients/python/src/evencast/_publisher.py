"""Hands orders to a node, and finds out what became of each across lost connections."""

import os
import threading
import time
from enum import Enum, auto
from typing import Self

from . import _wire
from ._connection import RECONNECT_PAUSE_S, Connection, Target
from ._errors import EvencastError, NotSent, OutcomeUnknown, Refused, Rejected
from ._events import Health, Refusal

_MAX_PENDING_ORDERS = 1 << 16
_SWEEP_PERIOD_S = 0.1
# A node remembers an id for 90 s. A retry after that would publish the order again.
_MAX_TIMEOUT_S = 60.0


class _State(Enum):
    WAITING = auto()
    SENT = auto()
    DONE = auto()


class Pending:
    """A submitted order. Each wait raises `Refused`, `NotSent` or `OutcomeUnknown` if it fails."""

    __slots__ = (
        "_changed",
        "_data",
        "_deadline",
        "_error",
        "_is_retry",
        "_refusal",
        "_sequence",
        "_state",
        "id",
    )

    def __init__(
        self, id: int, data: bytes, is_retry: bool, deadline: float, changed: threading.Condition
    ) -> None:
        self.id = id
        self._data = data
        # Set once any attempt but the one in flight may have published the order.
        self._is_retry = is_retry
        self._deadline = deadline
        self._changed = changed
        self._state = _State.WAITING
        self._refusal: Refusal | None = None
        self._sequence: int | None = None
        self._error: EvencastError | None = None

    def done(self) -> bool:
        """Whether `confirmed` would return or raise at once."""
        return self._state is _State.DONE

    def accepted(self) -> int:
        """Waits until the order is on the node's own disk, and returns its sequence number."""
        with self._changed:
            self._changed.wait_for(lambda: self._sequence is not None or self.done())
        return self.confirmed() if self._sequence is None else self._sequence

    def confirmed(self) -> int:
        """Waits until it is on enough peers' disks to outlive the node's, and returns its number."""
        if not self.done():
            with self._changed:
                self._changed.wait_for(self.done)
        if self._error:
            raise self._error
        assert self._sequence is not None
        return self._sequence


class Publisher:
    """Safe to share between threads. A thread of its own reads the answers and reconnects.

    Only the first connection is not retried.
    """

    def __init__(
        self, endpoint: str | None = None, *, credential: str | None = None, silence_limit_s: float = 3.0
    ) -> None:
        self._target = Target(endpoint, credential, silence_limit_s)
        connection = Connection(self._target)
        self._welcome = connection.welcome
        self._connection: Connection | None = connection
        self._changed = threading.Condition()
        # In the order of submission, which retries keep.
        self._open: dict[int, Pending] = {}
        self._health: Health | None = None
        self._is_closing = False
        self._thread = threading.Thread(target=self._keep, name="evencast-publisher", daemon=True)
        self._thread.start()

    @property
    def health(self) -> Health | None:
        """The node's last word on its health. `None` while there is no connection."""
        return self._health

    def wait_ready(self, timeout_s: float | None = None) -> bool:
        """Waits until the node takes orders. False if the timeout came first."""
        with self._changed:
            return self._changed.wait_for(
                lambda: self._health is not None and self._health.refusal is None, timeout_s
            )

    def publish(
        self, data: bytes, *, id: int | None = None, retry_of: int | None = None, timeout_s: float = 30.0
    ) -> int:
        """Publishes an order, waits until it is confirmed, and returns its sequence number."""
        return self.submit(data, id=id, retry_of=retry_of, timeout_s=timeout_s).confirmed()

    def submit(
        self, data: bytes, *, id: int | None = None, retry_of: int | None = None, timeout_s: float = 30.0
    ) -> Pending:
        """Sends an order without waiting for its outcome.

        `id` is a 128-bit number that has never been submitted to this node, by default a random one.
        `retry_of` is the id of an earlier submission whose outcome is unknown, from the last 90 s.
        The timeout is 60 s at most.
        """
        order = Pending(
            _choose_id(id, retry_of),
            memoryview(data).tobytes(),
            retry_of is not None,
            time.monotonic() + min(timeout_s, _MAX_TIMEOUT_S),
            self._changed,
        )
        with self._changed:
            while len(self._open) >= _MAX_PENDING_ORDERS:
                self._changed.wait()
            if self._is_closing:
                raise NotSent("the publisher is closed")
            earlier = self._open.get(order.id)
            if earlier and earlier._data == order._data:
                earlier._is_retry |= order._is_retry
                return earlier
            if earlier or len(order._data) > _wire.MAX_ORDER_BYTES:
                order._error = Refused(Refusal.ID_REUSED if earlier else Refusal.TOO_LARGE)
                order._state = _State.DONE
                return order
            self._open[order.id] = order
            self._send(order)
        return order

    def close(self) -> None:
        """Waits until every submitted order has its outcome."""
        with self._changed:
            self._is_closing = True
        self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _send(self, order: Pending) -> None:
        if self._connection:
            order._state = _State.SENT
            self._connection.send(_wire.publish(order.id, order._data))

    def _keep(self) -> None:
        next_sweep = 0.0
        while not self._is_closing or self._open:
            if self._connection:
                self._listen(self._connection)
            else:
                self._reconnect()
            if (now := time.monotonic()) >= next_sweep:
                next_sweep = now + _SWEEP_PERIOD_S
                with self._changed:
                    self._sweep(now)
        if self._connection:
            self._connection.close()

    def _listen(self, connection: Connection) -> None:
        try:
            if not connection.messages:
                connection.read(_SWEEP_PERIOD_S)
        except (OSError, Rejected):
            with self._changed:
                connection.close()
                self._connection = self._health = None
                # Accepted orders are sent again too: that is how their confirmation finds the new stream.
                for order in self._open.values():
                    order._is_retry |= order._state is _State.SENT
                    order._state = _State.WAITING
            return
        with self._changed:
            connection.send()
            while connection.messages:
                self._handle(connection.messages.popleft())
            self._changed.notify_all()

    def _reconnect(self) -> None:
        time.sleep(RECONNECT_PAUSE_S)
        try:
            connection = Connection(self._target)
        except (OSError, Rejected):
            return
        # Only the node that took an order knows its id: a retry at any other would publish it twice.
        if connection.welcome != self._welcome:
            connection.close()
            return
        with self._changed:
            self._connection = connection
            self._sweep(time.monotonic())

    def _handle(self, message: _wire.Message) -> None:
        if isinstance(message, _wire.Acknowledgement) and (order := self._open.get(message.id)):
            order._sequence = message.sequence
            if message.is_confirmed:
                self._finish(order, None)
        elif isinstance(message, _wire.Refusing) and (order := self._open.get(message.id)):
            # These two speak of the order itself, so no attempt can have published it. Any other speaks
            # of the node just now, which may not even remember the earlier attempt yet.
            if not order._is_retry or message.reason in (Refusal.TOO_LARGE, Refusal.ID_REUSED):
                self._finish(order, Refused(message.reason))
            else:
                order._state, order._refusal = _State.WAITING, message.reason
        elif isinstance(message, Health):
            self._health = message

    def _sweep(self, now: float) -> None:
        for order in list(self._open.values()):
            is_waiting = order._state is _State.WAITING
            if order._deadline > now:
                if is_waiting:
                    self._send(order)
            elif is_waiting and not order._is_retry:
                self._finish(order, NotSent("the node could not be reached"))
            else:
                self._finish(order, OutcomeUnknown(order.id, order._refusal))
        self._changed.notify_all()

    def _finish(self, order: Pending, error: EvencastError | None) -> None:
        del self._open[order.id]
        order._error = error
        order._state = _State.DONE


def _choose_id(id: int | None, retry_of: int | None) -> int:
    if id is not None and retry_of is not None:
        raise ValueError("give id or retry_of, not both")
    chosen = retry_of if id is None else id
    if chosen is None:
        # Not `random`: a program that seeds it would repeat its ids, and its orders would pass for retries.
        return int.from_bytes(os.urandom(16))
    if not 0 <= chosen < 1 << 128:
        raise ValueError("an order id is a number of 128 bits")
    return chosen

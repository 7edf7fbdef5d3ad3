"""Hands orders to a node, and finds out what became of each across lost connections.

Only the publisher's own thread touches the socket and the ledger, and signals' handlers never run there. A
caller adds to a queue and waits at gates, so it holds nothing that an interruption could leave broken.
"""

import math
import operator
import os
import select
import threading
import time
import weakref
from collections import deque
from contextlib import suppress
from dataclasses import replace
from typing import Self

from ._connection import RECONNECT_PAUSE_S, Attempt, Connection, Endpoints, Target, connect_to_a_node
from ._errors import Expired, OutcomeUnknown, Rejected
from ._events import Health, Refusal
from ._ledger import NO_NODE_YET, SAFE_RETRY_AGE_S, Ledger
from ._pending import ID_TAG, Pending, State, shut_gate
from ._tls import CaFile
from ._turns import Turns
from ._wire import steady

_MAX_PENDING_ORDERS = 1 << 16
_SWEEP_PERIOD_S = 0.1
READY_POLL_S = 0.002
# A retry that begins within 90 s so ends while the node still knows its id.
_MAX_TIMEOUT_S = 60.0
_MAX_EXPIRY_S = 86_400.0


class Publisher:
    """Safe to share between threads, and to use in a signal's handler. A forked child needs one of its own.

    Orders are published in the order of the calls. Only the first connection is not retried. With several
    endpoints, an order expires with its timeout at the latest.
    """

    _least_retry_age_s = 0.0

    def __init__(
        self,
        endpoint: Endpoints = None,
        *,
        credential: str | None = None,
        ca_file: CaFile = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        connection = connect_to_a_node(Target(endpoint, credential, silence_limit_s, ca_file))
        ledger = Ledger(connection.welcome.node, has_other_nodes=len(connection.target.endpoints()) > 1)
        self._start(connection.target, connection.welcome.venue, connection, ledger, _SWEEP_PERIOD_S)

    def _start(
        self, target: Target, venue: str, link: Connection | Attempt, ledger: Ledger | Turns, tick_s: float
    ) -> None:
        self._target, self._venue, self._link = target.rotated(), venue, link
        self._spare: Attempt | None = None
        self._askers: list[_Asker] = []
        # Orders that any node may have taken, and the question to each.
        self._inquiries: dict[Pending, list[Pending]] = {}
        self._ledger, self._tick_s = ledger, tick_s
        self._inbox: deque[Pending] = deque()
        # Orders whose `submit` has yet to return.
        self._held: list[Pending] = []
        self._health: Health | None = None
        self._is_closing = self._has_ended = False
        self._ended = shut_gate()
        self._process = os.getpid()
        self._bell, self._button = os.pipe()
        for descriptor in self._bell, self._button:
            os.set_blocking(descriptor, False)
            weakref.finalize(self, os.close, descriptor).atexit = False
        if isinstance(link, Connection):
            link.send(steady())
            link.wake_on(self._bell)
        threading.Thread(target=self._run, name="evencast-publisher", daemon=True).start()

    @property
    def health(self) -> Health | None:
        """The node's last word on its health. `None` while there is no connection."""
        return self._health

    def wait_ready(self, timeout_s: float | None = None) -> bool:
        """Waits until the node takes orders. False if the timeout came first, or the publisher is closed."""
        self._check_process()
        began = time.monotonic()
        while (health := self._health) is None or health.refusal:
            if self._has_ended or (timeout_s is not None and time.monotonic() - began >= timeout_s):
                return False
            time.sleep(READY_POLL_S)
        return True

    def publish(
        self,
        data: bytes,
        *,
        id: int | None = None,
        retry_of: int | None = None,
        timeout_s: float = 30.0,
        expires_in_s: float | None = None,
    ) -> int:
        """Publishes an order, waits until it is confirmed, and returns its sequence number."""
        return self.submit(
            data, id=id, retry_of=retry_of, timeout_s=timeout_s, expires_in_s=expires_in_s
        ).confirmed()

    def submit(
        self,
        data: bytes,
        *,
        id: int | None = None,
        retry_of: int | None = None,
        timeout_s: float = 30.0,
        expires_in_s: float | None = None,
    ) -> Pending:
        """Sends an order without waiting for its outcome.

        `id` is a 128-bit number that has never been submitted to this node, by default a new one.
        `retry_of` is the id of an earlier submission whose outcome is unknown, from the last 90 s.
        `timeout_s` is the wait for the outcome, 60 s at most. The node does not take the order any later.
        With `expires_in_s`, the order is void if its time on the tape is later than that. Allow for the
        venue's hold.
        """
        self._check_process()
        if id is not None and retry_of is not None:
            raise ValueError("give id or retry_of, not both")
        id = _checked_id(self._id_for(id) if retry_of is None else retry_of)
        timeout_s = max(0.0, min(float(timeout_s), _MAX_TIMEOUT_S))
        order = Pending(
            id,
            memoryview(data).tobytes(),
            is_retry=retry_of is not None,
            now=time.monotonic(),
            wall=time.time(),
            timeout_s=timeout_s,
            age_s=0.0 if retry_of is None else max(_age_s(id), self._least_retry_age_s),
            expires_in_s=_checked_expiry(expires_in_s),
        )
        if self._is_closing:
            raise order._failure("the publisher is closed")
        self._inbox.append(order)
        if self._has_ended:
            self._turn_away()
        self._wake()
        # If the caller went on, it would keep the interpreter for milliseconds, and the order would wait.
        order._handed.acquire(timeout=timeout_s + _SWEEP_PERIOD_S)
        return order

    def close(self) -> None:
        """Waits until every submitted order has its outcome."""
        self._is_closing = True
        if self._process == os.getpid():
            self._wake()
            with self._ended:
                pass

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _id_for(self, chosen: int | None) -> int:
        return new_id() if chosen is None else chosen

    def _check_process(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError(
                "this publisher belongs to the process that made it; make another after a fork"
            )

    def _wake(self) -> None:
        with suppress(BlockingIOError):
            os.write(self._button, b"!")

    def _turn_away(self) -> None:
        with suppress(IndexError):
            while order := self._inbox.popleft():
                order._finish(order._failure("the publisher is closed"))
                order._handed.release()

    def _run(self) -> None:
        next_sweep = 0.0
        try:
            while not self._is_closing or self._inbox or self._ledger.open or self._inquiries:
                try:
                    self._take_turn()
                except (OSError, Rejected):
                    self._disconnect(RECONNECT_PAUSE_S)
                if (now := time.monotonic()) >= next_sweep:
                    next_sweep = now + _SWEEP_PERIOD_S
                    self._ledger.sweep(now)
                self._inquire(now)
                self._release_callers()
        finally:
            self._is_closing = self._has_ended = True
            self._health = None
            for order in [*self._ledger.open.values(), *self._inquiries]:
                order._finish(OutcomeUnknown(order.id, order._refusal))
            for asker in self._askers:
                asker._is_closing = True
            self._turn_away()
            self._look_ahead(False)
            self._link.close()
            self._ended.release()

    def _take_turn(self) -> None:
        link, ledger = self._link, self._ledger
        if isinstance(link, Attempt):
            bell = select.poll()
            bell.register(self._bell, select.POLLIN)
            bell.poll(_SWEEP_PERIOD_S * 1000)
        elif not link.messages:
            link.read(self._tick_s)
        with suppress(BlockingIOError):
            os.read(self._bell, 4096)
        for _ in range(len(self._inbox)):
            self._held.append(order := self._inbox.popleft())
            ledger.add(order)
        if isinstance(link, Attempt):
            self._adopt(link.outcome())
        elif isinstance(ledger, Ledger) and ledger.must_disconnect(link.is_worth_leaving()):
            self._disconnect(0)
        else:
            now = time.monotonic()
            while link.messages:
                if isinstance(message := link.messages.popleft(), Health):
                    self._health = message
                    link.handle_health(message)
                ledger.handle(now, message)
            link.send(ledger.take_frames(wall=time.time(), now=time.monotonic()))
            if isinstance(ledger, Turns):
                self._look_ahead(ledger.wants_another_node(now))

    def _inquire(self, now: float) -> None:
        """Only the node that took an order can say what became of it, so all are asked."""
        while isinstance(self._ledger, Ledger) and self._ledger.inquiries:
            asked = self._inquiries.setdefault(order := self._ledger.inquiries.pop(), [])
            nodes = (replace(self._target, endpoint=[it]) for it in self._target.endpoints())
            self._askers = self._askers or [_Asker(node, self._venue) for node in nodes]
            left_s = order._deadline - now
            asked += [it.submit(order._data, retry_of=order.id, timeout_s=left_s) for it in self._askers]
        for order, asked in list(self._inquiries.items()):
            awaited = [it for it, asker in zip(asked, self._askers, strict=True) if not asker.is_archive()]
            done = [it for it in awaited if it.done()]
            if told := next((it for it in done if not it._error or isinstance(it._error, Expired)), None):
                assert told.publisher is not None and told._sequence is not None
                order._accept(told.publisher, told._sequence)
            if told or done == awaited:
                order._finish(told._error if told else order._failure())
                del self._inquiries[order]

    def _look_ahead(self, is_wanted: bool) -> None:
        """A writer keeps its connection until the next is there, since that node may be what hangs."""
        if not self._spare:
            self._spare = Attempt(self._target, 0, self._wake) if is_wanted else None
        elif not is_wanted:
            self._spare.close()
            self._spare = None
        elif isinstance(outcome := self._spare.outcome(), Connection):
            self._disconnect(0)
        elif outcome:
            self._spare = Attempt(self._target, RECONNECT_PAUSE_S, self._wake)

    def _adopt(self, outcome: Connection | Exception | None) -> None:
        if outcome is None:
            return
        if isinstance(outcome, Connection):
            self._target = outcome.target.rotated()
        if isinstance(outcome, Connection) and outcome.welcome.venue != self._venue:
            outcome = Rejected("a node of another venue now answers at this address")
        self._ledger.turned_away = str(outcome) if isinstance(outcome, Rejected) else None
        if isinstance(outcome, Connection) and self._ledger.follow(outcome.welcome.node):
            outcome.wake_on(self._bell)
            outcome.output += steady()
            self._link = outcome
        else:
            self._disconnect(RECONNECT_PAUSE_S)

    def _disconnect(self, pause_s: float) -> None:
        self._link.close()
        self._health = None
        self._ledger.handle_disconnect()
        self._link, self._spare = self._spare or Attempt(self._target, pause_s, self._wake), None
        self._wake()

    def _release_callers(self) -> None:
        is_full = len(self._ledger.open) > _MAX_PENDING_ORDERS
        held, self._held = self._held, []
        for order in held:
            if is_full and order._state is not State.DONE:
                self._held.append(order)
            else:
                order._handed.release()


class _Asker(Publisher):
    """It has one node, which may be down, and each of its retries counts as too old to publish."""

    _least_retry_age_s = SAFE_RETRY_AGE_S

    def __init__(self, node: Target, venue: str) -> None:
        self._start(node, venue, Attempt(node, 0), Ledger(NO_NODE_YET), _SWEEP_PERIOD_S)

    def is_archive(self) -> bool:
        return (health := self._health) is not None and health.refusal is Refusal.READ_ONLY


def new_id() -> int:
    # Not `random`: a program that seeds it would repeat its ids, and its orders would pass for retries.
    return int.from_bytes(os.urandom(8)) << 64 | int(time.time()) % 2**32 << 32 | ID_TAG


def _checked_id(given: int) -> int:
    if not 0 <= (chosen := operator.index(given)) < 1 << 128:
        raise ValueError("an order id is a number of 128 bits")
    return chosen


def _checked_expiry(expires_in_s: float | None) -> float:
    if expires_in_s is None:
        return math.inf
    if math.isnan(expires_in_s):
        raise ValueError("expires_in_s is not a number")
    return max(0.0, min(float(expires_in_s), _MAX_EXPIRY_S))


def _age_s(id: int) -> float:
    """Zero for an id that does not tell."""
    return max(0, int(time.time()) % 2**32 - (id >> 32) % 2**32) if id % 2**32 == ID_TAG else 0.0

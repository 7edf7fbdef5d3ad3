"""Hands orders to a node, and finds out what became of each across lost connections.

Only the publisher's own thread touches the socket and the ledger, and signals' handlers never run there. A
caller adds to a queue and waits at gates, so it holds nothing that an interruption could leave broken.
"""

import atexit
import math
import operator
import os
import socket
import struct
import threading
import time
import weakref
from collections import deque
from contextlib import suppress
from functools import partial
from typing import Self

from ._connection import Connection, Endpoints, Fitness, Target
from ._endpoints import Nodes
from ._errors import OutcomeUnknown, Rejected
from ._events import Health
from ._inquiries import Inquiries
from ._ledger import NO_NODE_YET, Ledger
from ._pending import ID_TAG, NAMING_TAG, Pending, first_node, shut_gate, tells_its_age
from ._poll import READ, new_poll
from ._tls import CaFile
from ._turns import Turns
from ._wire import Acknowledgement, steady

_MAX_PENDING_ORDERS = 1 << 16
_SWEEP_PERIOD_S = 0.1
_SEARCH_TICK_S = 0.02
READY_POLL_S = 0.002
# A retry that begins within 90 s so ends while the node still knows its id.
_MAX_TIMEOUT_S = 60.0
_MAX_EXPIRY_S = 86_400.0
# A caller waits until its order is written, since a caller that went on computing would keep the interpreter,
# and so the order, for milliseconds. That takes two changes of thread. So beyond a burst of this many,
# callers wait only once in each period of their own running. See `journal/speed-of-python.md`.
_HAND_OFF_BURST, _HAND_OFF_PERIOD_S = 256, 0.0005
_LAST_HAND_OFF_S = 1.0
# Each call of `os.urandom` lets go of the interpreter, so one serves many ids.
_RANDOMS = struct.Struct("512Q")
_RUNNING: "set[Publisher]" = set()


@atexit.register
def _hand_off_the_last_orders() -> None:
    for publisher in _RUNNING.copy():
        if publisher._process == os.getpid() and len(publisher._ledger.open) <= _MAX_PENDING_ORDERS:
            publisher._hand_off(_LAST_HAND_OFF_S)


class Publisher:
    """Safe to share between threads, and to use in a signal's handler. A forked child needs one of its own.

    Orders are published in the order of the calls. Only the first connection is not retried. With several
    endpoints, an order expires with its timeout at the latest.
    """

    def __init__(
        self,
        endpoint: Endpoints = None,
        *,
        credential: str | None = None,
        ca_file: CaFile = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        nodes = Nodes(Target(endpoint, credential, silence_limit_s, ca_file))
        connection, ledger = nodes.connect(lambda it: Ledger(it.welcome.node, nodes.has_others))
        self._start(nodes, connection, ledger, _SWEEP_PERIOD_S)

    def _start(self, nodes: Nodes, link: Connection | None, ledger: Ledger | Turns, tick_s: float) -> None:
        self._nodes = nodes
        self._link: Connection | None = None
        self._node: int | None = None
        # The node has taken an order on this connection.
        self._has_served = False
        self._askers: list[_Asker] = []
        self._inquiries = Inquiries()
        self._ledger, self._tick_s = ledger, tick_s
        self._inbox: deque[Pending] = deque()
        # The gates at which callers wait. The orders of those that are held have left the inbox.
        self._callers: deque[threading.Lock] = deque()
        self._held: list[threading.Lock] = []
        self._next_hand_off = -math.inf
        self._randoms: list[int] = []
        self._health: Health | None = None
        self._is_closing = self._has_ended = False
        self._ended = shut_gate()
        self._process = os.getpid()
        self._bell, self._button = socket.socketpair()
        for end in self._bell, self._button:
            end.setblocking(False)
            weakref.finalize(self, end.close).atexit = False
        self._wake = nodes.on_news = partial(_press, self._button)
        if link:
            self._use(link)
        _RUNNING.add(self)
        threading.Thread(target=self._run, name="evencast-publisher", daemon=True).start()

    @property
    def health(self) -> Health | None:
        """The node's last word on its health. `None` while there is no connection."""
        return self._health

    @property
    def node(self) -> int | None:
        """The id of the node that its one endpoint leads to. `None` if it has several."""
        return self._node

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
        age_s: float | None = None,
        node: int | None = None,
        timeout_s: float = 30.0,
        expires_in_s: float | None = None,
    ) -> int:
        """Publishes an order, waits until it is confirmed, and returns its sequence number."""
        return self.submit(
            data,
            id=id,
            retry_of=retry_of,
            age_s=age_s,
            node=node,
            timeout_s=timeout_s,
            expires_in_s=expires_in_s,
        ).confirmed()

    def submit(
        self,
        data: bytes,
        *,
        id: int | None = None,
        retry_of: int | None = None,
        age_s: float | None = None,
        node: int | None = None,
        timeout_s: float = 30.0,
        expires_in_s: float | None = None,
    ) -> Pending:
        """Sends an order without waiting for its outcome.

        `id` is a 128-bit number that has never been submitted to this node, by default a new one.
        `retry_of` is the id of an earlier submission whose outcome is unknown, from the last 90 s. If that
        id is your own, and another publisher first sent it, `age_s` says how long ago that was at most,
        and `node` is that publisher's `node`. Without them, a retry that the node cannot find ends as
        unknown. No other node than the first ever publishes a retry.
        `timeout_s` is the wait for the outcome, 60 s at most. The node does not take the order any later.
        With `expires_in_s`, the order is void if its time on the tape is later than that. Allow for the
        venue's hold.
        """
        self._check_process()
        if id is not None and retry_of is not None:
            raise ValueError("give id or retry_of, not both")
        if age_s is not None and (retry_of is None or not age_s >= 0):
            raise ValueError("age_s goes with retry_of, and is not negative")
        if node is not None and (retry_of is None or not 0 <= (node := operator.index(node)) < 1 << 16):
            raise ValueError("node goes with retry_of, and is a node's id")
        now, wall = time.monotonic(), time.time()
        if retry_of is None:
            is_drawn, id = id is None, self._id_for(id, wall)
            node = first_node(id) if is_drawn else None
        else:
            age_s = _age_s(id := _checked_id(retry_of), age_s)
        timeout_s = float(timeout_s)
        if not 0 <= timeout_s <= _MAX_TIMEOUT_S:
            timeout_s = _MAX_TIMEOUT_S if timeout_s > 0 else 0.0
        data = data if type(data) is bytes else memoryview(data).tobytes()
        life_s = math.inf if expires_in_s is None else _checked_expiry(expires_in_s)
        order = Pending(
            id, data, retry_of is not None, now, timeout_s, age_s, wall, life_s, self._process, node
        )
        if self._is_closing:
            raise order._failure("the publisher is closed")
        self._inbox.append(order)
        if now >= self._next_hand_off or len(self._ledger.open) > _MAX_PENDING_ORDERS or self._has_ended:
            due = max(self._next_hand_off, now - _HAND_OFF_BURST * _HAND_OFF_PERIOD_S)
            self._hand_off(timeout_s + _SWEEP_PERIOD_S)
            self._next_hand_off = min(due, now) + _HAND_OFF_PERIOD_S + time.monotonic() - now
        else:
            # The thread does not sleep while the inbox has any, so only the first must wake it.
            try:
                is_first = self._inbox[0] is order
            except IndexError:
                is_first = False
            if is_first:
                self._wake()
        return order

    def _hand_off(self, timeout_s: float) -> None:
        """Waits until the thread has written what it can of the orders so far, and has room for more."""
        self._callers.append(gate := shut_gate())
        if self._has_ended:
            self._turn_away()
        self._wake()
        gate.acquire(timeout=timeout_s)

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

    def _id_for(self, chosen: int | None, wall: float) -> int:
        return _id_of(self._random(), wall, self._node) if chosen is None else _checked_id(chosen)

    def _random(self) -> int:
        # Not `random`: a program that seeds it would repeat its ids, and its orders would pass for retries.
        try:
            return self._randoms.pop()
        except IndexError:
            self._randoms += (drawn := list(_RANDOMS.unpack(os.urandom(_RANDOMS.size))))[1:]
            return int(drawn[0])

    def _check_process(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError(
                "this publisher belongs to the process that made it; make another after a fork"
            )

    def _turn_away(self) -> None:
        with suppress(IndexError):
            while order := self._inbox.popleft():
                order._finish(order._failure("the publisher is closed"))
        with suppress(IndexError):
            while gate := self._callers.popleft():
                gate.release()

    def _run(self) -> None:
        next_sweep = 0.0
        try:
            while not self._is_closing or self._inbox or self._ledger.open or self._inquiries.open:
                self._take_turn()
                if (now := time.monotonic()) >= next_sweep:
                    next_sweep = now + _SWEEP_PERIOD_S
                    self._ledger.sweep(now)
                self._inquire()
                self._release_callers()
        finally:
            self._is_closing = self._has_ended = True
            self._health = None
            for order in [*self._ledger.open.values(), *self._inquiries.open]:
                order._finish(OutcomeUnknown(order.id, order._refusal))
            for asker in self._askers:
                asker._is_closing = True
            self._callers += self._held
            self._turn_away()
            _RUNNING.discard(self)
            self._nodes.stop_searching()
            if self._link:
                self._link.close()
            self._handle_end()
            self._ended.release()

    def _handle_end(self) -> None:
        """It will send nothing more."""

    def _take_turn(self) -> None:
        if self._link:
            try:
                self._converse(self._link)
            except (OSError, Rejected) as error:
                self._handle_loss(error)
            return
        try:
            self._move_to(self._nodes.find(bound_to=self._ledger.bound_to))
        except Rejected as error:
            self._ledger.turned_away = str(error)
        bell = new_poll()
        bell.register(self._bell.fileno(), READ)
        bell.poll(0 if self._inbox else _SEARCH_TICK_S * 1000)
        self._silence_bell()
        self._take_orders()

    def _silence_bell(self) -> None:
        with suppress(BlockingIOError):
            self._bell.recv(4096)

    def _take_orders(self) -> None:
        # A caller adds its order before its gate.
        self._held += [self._callers.popleft() for _ in range(len(self._callers))]
        add, take = self._ledger.add, self._inbox.popleft
        for _ in range(len(self._inbox)):
            add(take())

    def _converse(self, link: Connection) -> None:
        ledger, nodes = self._ledger, self._nodes
        if not link.messages:
            link.read(0 if self._inbox or self._callers else self._tick_s)
        self._take_orders()
        if isinstance(ledger, Ledger) and ledger.must_reconnect:
            raise ConnectionError
        now = time.monotonic()
        messages, link.messages, handle = link.messages, deque(), ledger.handle
        for message in messages:
            if isinstance(message, Acknowledgement):
                self._has_served = True
            elif isinstance(message, Health):
                self._health = message
                link.handle_health(message)
            handle(now, message)
        least = self._least_to_leave_for(link, now)
        # Each further order would keep it from the better node for longer.
        if not (least and isinstance(ledger, Ledger) and nodes.has_met(least)):
            link.output += ledger.take_frames(wall=time.time(), now=time.monotonic())
        link.send()
        # Only now, since each system call can lose the interpreter to a caller for milliseconds.
        self._silence_bell()
        self._move_to(nodes.find_instead(least, ledger.bound_to))

    def _least_to_leave_for(self, link: Connection, now: float) -> Fitness | None:
        if isinstance(self._ledger, Turns) and self._ledger.wants_another_node(now):
            self._nodes.distrust()
            return link.fitness
        return self._nodes.better_than(link)

    def _inquire(self) -> None:
        if isinstance(self._ledger, Ledger) and (orders := self._ledger.inquiries):
            self._askers = self._askers or [_Asker(it, self._nodes.venue) for it in self._nodes.target.each()]
            for asker in self._askers:
                asker._inbox.extend([self._inquiries.question(it) for it in orders])
                asker._wake()
            orders.clear()
        self._inquiries.take_answers()

    def _move_to(self, connection: Connection | None) -> None:
        if connection:
            self._disconnect()
            self._ledger.turned_away = None
            self._ledger.follow(connection.welcome.node)
            self._use(connection)

    def _use(self, connection: Connection) -> None:
        connection.wake_on(self._bell.fileno())
        connection.output += steady()
        self._link, self._node = connection, None if self._nodes.has_others else connection.welcome.node
        self._wake()

    def _handle_loss(self, error: Exception) -> None:
        # Release 0.4.0 closes a writer's connection as `forbidden` at a reload, and then lets it in again.
        error = ConnectionError() if self._has_served else error
        self._disconnect()
        try:
            self._nodes.leave(error)
        except Rejected as last_word:
            self._ledger.turned_away = str(last_word)

    def _disconnect(self) -> None:
        if self._has_served:
            self._nodes.handle_service()
        if self._link:
            self._link.close()
            self._ledger.handle_disconnect()
        self._link, self._health, self._has_served = None, None, False

    def _release_callers(self) -> None:
        while self._held and len(self._ledger.open) <= _MAX_PENDING_ORDERS:
            self._held.pop().release()


class _Asker(Publisher):
    """It takes the questions for one node, which may be down."""

    def __init__(self, node: Target, venue: str | None) -> None:
        self._start(Nodes(node, venue=venue), None, Ledger(NO_NODE_YET), _SWEEP_PERIOD_S)


def _press(button: socket.socket) -> None:
    with suppress(BlockingIOError):
        # An attempt to connect can outlive its publisher.
        if button.fileno() >= 0:
            button.send(b"!")


def new_id() -> int:
    return _id_of(int.from_bytes(os.urandom(8)), time.time())


def _id_of(random: int, wall: float, node: int | None = None) -> int:
    seconds = (int(wall) & 0xFFFF_FFFF) << 32
    return (
        random << 64 | seconds | ID_TAG if node is None else random >> 8 << 72 | seconds | NAMING_TAG | node
    )


def _checked_id(given: int) -> int:
    if not 0 <= (chosen := operator.index(given)) < 1 << 128:
        raise ValueError("an order id is a number of 128 bits")
    return chosen


def _checked_expiry(expires_in_s: float) -> float:
    if math.isnan(expires_in_s):
        raise ValueError("expires_in_s is not a number")
    return max(0.0, min(float(expires_in_s), _MAX_EXPIRY_S))


def _age_s(id: int, stated_s: float | None = None) -> float | None:
    """The greater of what the id tells and what the caller has said. `None` if neither does."""
    ages = [] if stated_s is None else [min(float(stated_s), _MAX_EXPIRY_S)]
    if tells_its_age(id):
        ages.append(max(0, int(time.time()) % 2**32 - (id >> 32) % 2**32))
    return max(ages, default=None)

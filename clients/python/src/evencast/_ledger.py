"""The orders whose outcome is still open, and what each answer means for them. It has no socket and no clock.

The Rust library's ledger has the same rules. `journal/terms-of-an-order.md` gives the reasons.
"""

import heapq
import math
from collections import OrderedDict
from dataclasses import dataclass
from zlib import crc32

from . import _conditions, _wire
from ._deadlines import Deadlines, widened
from ._errors import EvencastError, Expired, NotSent, OutcomeUnknown, Refused
from ._events import Heartbeat, Refusal
from ._pending import ACCEPTED, IN_FLIGHT, WAITING, Pending, first_node, given_up

# A running node knows an id for this long. An older order is only asked after, and never published.
SAFE_RETRY_AGE_S = 150.0
# One that has just started may know an id for only this long. It tells that by the time in the id, and allows
# for a clock that is so far ahead.
_LEAST_ID_MEMORY_S = 90.0
_CLOCK_LEAD_S = 1.0
_DOUBTS_KEPT_S = 300.0
_FIRST_USES_KEPT = 1 << 17
NO_NODE_YET = -1
_MISLED = "the endpoint now leads to another node"
# No attempt can have published an order that is refused so.
_FINAL = (Refusal.TOO_LARGE, Refusal.ID_REUSED)
_OF_THE_ORDER = (*_FINAL, Refusal.OLD_ID, Refusal.EXPIRED)


@dataclass(slots=True)
class _Doubt:
    """An order that ended unknown. Only its node can know of it, and its connection may owe answers."""

    node: int
    # Where its first attempt went, if that is known. A retry may have gone elsewhere.
    first_node: int | None
    connection: int
    checksum: int
    submitted: float
    noted: float


@dataclass(slots=True)
class _Run:
    """Orders that were sent on one connection, each on the terms that the one before it is taken."""

    is_begun: bool = False
    last: int | None = None
    # The refusal that ended the run. The node refuses the rest of it as out of turn.
    ended_by: Refusal | None = None
    # That refusal says nothing of the later orders.
    is_cause_in_one_order: bool = False
    # A refused order is to be tried again, after the next sweep.
    is_resting: bool = False


class Ledger:
    def __init__(self, node: int, has_other_nodes: bool = False) -> None:
        self.open: dict[int, Pending] = {}
        # Orders that any of several nodes may have taken.
        self.inquiries: list[Pending] = []
        # Each order then expires with its timeout at the latest. So none that is left at one node can count
        # after a later one that goes to the next.
        self._has_other_nodes = has_other_nodes
        self._swept_at = -math.inf
        # An answer that the connection still owes would be taken for that of another order.
        self.must_reconnect = False
        # Why the node that last answered cannot be used.
        self.turned_away: str | None = None
        self._node = node
        self._connection = 0
        self._turns = 0
        # A heap by turn, so that retries keep the order in which they were submitted.
        self._waiting: list[tuple[int, Pending]] = []
        self._run = _Run()
        # How many attempts under each id are yet to be accepted or refused. A retry has the first one's id.
        self._unanswered: dict[int, int] = {}
        self._deadlines: Deadlines | None = None
        # How far the venue's clock is ahead of the one that deadlines go by.
        self._skew_ns = 0
        self._safe_age_s = SAFE_RETRY_AGE_S
        self._doubts: OrderedDict[int, _Doubt] = OrderedDict()
        # By id and checksum, when and where the orders under the trader's own ids were first sent. That is
        # by both clocks, since the monotonic one stops while a host is suspended.
        self._first_uses: OrderedDict[int, tuple[float, float, int | None]] = OrderedDict()
        # Until when an order that ended as unknown may yet get a place on the tape, and the last such turn.
        self._strays_until, self._last_stray = -math.inf, 0
        self._margin_s = 0.0

    def bound_to(self) -> int | None:
        """The only node that orders may go to, while it has one that could still get a place on the tape.

        Any other would publish that order again, or publish later ones before it.
        """
        stale_by = self._swept_at if self._has_other_nodes else -math.inf
        may_leave = self._strays_until <= self._swept_at and all(
            it._is_unsent() or it._stale_at() <= stale_by for it in self.open.values()
        )
        return None if may_leave or self._node == NO_NODE_YET else self._node

    def follow(self, node: int) -> None:
        """A new connection has reached `node`, and the ledger is bound to no other."""
        self.must_reconnect = False
        if self._node not in (node, NO_NODE_YET):
            for order in [order for order in self.open.values() if order._is_in_doubt]:
                self._note_doubt(self._swept_at, order)
                self.inquiries.append(self.open.pop(order.id))
            for order in [order for order in self.open.values() if order._is_drawn_for_another_than(node)]:
                self._finish(self._swept_at, order, NotSent(_MISLED))
            self._waiting = [(order._turn, order) for order in self.open.values()]
        self._node = node

    def add(self, order: Pending) -> None:
        if len(order._data) > _wire.MAX_ORDER_BYTES:
            return order._finish(Refused(Refusal.TOO_LARGE))
        if order._node != self._node and order._is_drawn_for_another_than(self._node):
            return order._finish(NotSent(_MISLED))
        if earlier := self.open.get(order.id):
            if earlier._data != order._data:
                return order._finish(Refused(Refusal.ID_REUSED))
            earlier._is_in_doubt |= order._is_in_doubt
            earlier._twins += (order,)
            return None if earlier._sequence is None else order._accept(self._node, earlier._sequence)
        if self._has_other_nodes:
            if order._is_retry:
                return self.inquiries.append(order)
            order._expires_in_s = order._stale_at() - order._submitted
        if order._is_retry and (first := self._first_uses.get(_key(order))) is not None:
            order._age_s = max(order._age_s, order._submitted - first[0], order._submitted_at - first[1])
            order._knows_age, order._node = True, first[2] if order._node is None else order._node
        if doubt := self._doubts.get(order.id):
            is_same = doubt.checksum == crc32(order._data)
            if doubt.node != self._node:
                return order._finish(
                    OutcomeUnknown(order.id, None) if is_same else Refused(Refusal.ID_REUSED)
                )
            order._is_in_doubt |= is_same
            order._node = doubt.first_node if is_same and order._node is None else order._node
            order._is_retry |= is_same and not order._has_own_id
            order._age_s = max(order._age_s, order._submitted - doubt.submitted)
            self.must_reconnect |= not is_same and doubt.connection == self._connection
        self._turns = order._turn = self._turns + 1
        self.open[order.id] = order
        return heapq.heappush(self._waiting, (order._turn, order))

    def take_frames(self, now: float, wall: float = 0.0) -> bytes:
        """What is to be sent now. An order past its deadline is stale, and is not sent."""
        if not self._deadlines:
            return b""
        run, frames = self._run, [_wire.ask_time(0)] if self._deadlines.ask(now) else []
        if run.ended_by and (run.last in self._unanswered or run.is_resting):
            return b"".join(frames)
        if run.ended_by is Refusal.EXPIRED:
            self._give_up_the_oldest(now)
        if run.ended_by:
            run = self._run = _Run()
        is_ahead = wall > (self._deadlines.at_node_ns(now) + self._skew_ns) / 1e9 + _CLOCK_LEAD_S
        self._safe_age_s = _LEAST_ID_MEMORY_S if is_ahead else SAFE_RETRY_AGE_S
        while self._waiting:
            _, order = heapq.heappop(self._waiting)
            order._count_sleep(now, wall)
            take_by = self._take_by(order)
            if order._state is WAITING and (now < take_by or not order._is_given_up(now)):
                deadline_ns = self._deadlines.at_node_ns(take_by) if now < take_by else 0
                conditions = b""
                if order._expires_in_s < math.inf:
                    expires_ns = self._deadlines.at_node_ns(order._submitted + order._expires_in_s)
                    conditions = _conditions.encode(expires_ns + self._skew_ns)
                    # Past its expiry, only an order that says that it is a retry is looked up.
                    order._is_retry |= order._is_in_doubt
                if order._is_retry:
                    frames.append(_first_attempt_of(order, self._deadlines))
                else:
                    order._node = self._node
                frames.append(
                    _wire.publish(
                        order.id, order._data, deadline_ns, run.is_begun, order._is_retry, conditions
                    )
                )
                order._state, run.is_begun, run.last = IN_FLIGHT, True, order.id
                self._unanswered[order.id] = self._unanswered.get(order.id, 0) + 1
        return b"".join(frames)

    def _give_up_the_oldest(self, now: float) -> None:
        self._margin_s = widened(self._margin_s)
        while self._waiting:
            if (order := self._waiting[0][1])._state is WAITING:
                if order._is_in_doubt or order._stale_at() >= now + self._margin_s:
                    break
                self._finish(now, order, order._failure())
            heapq.heappop(self._waiting)

    def handle(self, now: float, message: _wire.Message) -> None:
        if isinstance(message, _wire.Acknowledgement):
            if not message.is_confirmed:
                self._count_answer(message.id)
                self._margin_s = 0.0
            if order := self.open.get(message.id):
                order._accept(self._node, message.sequence)
                if message.is_confirmed:
                    # A node's orders come onto the tape in turn, so no earlier one can come any more.
                    if order._turn > self._last_stray and not order._is_in_doubt:
                        self._strays_until = -math.inf
                    self._finish(now, order, Expired(message.sequence) if message.has_expired else None)
        elif isinstance(message, _wire.Refusing):
            self._count_answer(message.id)
            order = self.open.get(message.id)
            if not self._run.ended_by:
                # A healthy node refuses a retry as `catching_up` while it searches its log.
                is_sought = message.reason is Refusal.CATCHING_UP and order is not None and order._is_retry
                self._run.is_cause_in_one_order = is_sought or message.reason in _OF_THE_ORDER
                self._run.ended_by = message.reason
            if order:
                self._handle_refusal(now, order, message.reason, self._run.ended_by)
        elif isinstance(message, _wire.Unknown) and (order := self.open.get(message.id)):
            # Said of an attempt that was not accepted, it comes before a refusal, which settles a new order.
            if order._state is ACCEPTED:
                self._finish(now, order, order._failure())
        elif isinstance(message, Heartbeat):
            self._deadlines = self._deadlines or Deadlines(now, message.time_ns)
            self._deadlines.handle_heartbeat(now, message.time_ns)
        elif isinstance(message, _wire.Skew):
            self._skew_ns = message.skew_ns
        elif isinstance(message, _wire.Time) and self._deadlines:
            self._deadlines.handle_time(now, message.time_ns)

    def _count_answer(self, id: int) -> None:
        if (attempts := self._unanswered.pop(id, 0)) > 1:
            self._unanswered[id] = attempts - 1

    def _handle_refusal(self, now: float, order: Pending, reason: Refusal, cause: Refusal) -> None:
        # What kept the node from taking an earlier order goes for this one too, unless it lay in that order.
        if reason is Refusal.OUT_OF_TURN and not self._run.is_cause_in_one_order:
            reason = cause
        order._state = WAITING
        heapq.heappush(self._waiting, (order._turn, order))
        if reason is Refusal.OUT_OF_TURN:
            return
        order._refusal = reason
        # Any other refusal speaks of the node just now, which may not even remember an earlier attempt yet.
        is_final = reason in (Refusal.OLD_ID, Refusal.READ_ONLY) or not order._is_in_doubt
        if reason in _FINAL:
            self._finish(now, order, Refused(reason))
        elif self._take_by(order) <= now if reason is Refusal.EXPIRED else is_final:
            self._finish(now, order, order._failure())
        else:
            self._run.is_resting = True

    def handle_disconnect(self) -> None:
        """Accepted orders are sent again too: that is how their confirmation finds the new stream."""
        self._run, self._unanswered, self._deadlines, self.must_reconnect = _Run(), {}, None, False
        self._connection, self._skew_ns = self._connection + 1, 0
        for order in self.open.values():
            if order._state is not WAITING:
                # The node takes whatever it has under a library's id for this order, without being told.
                order._is_retry |= order._has_own_id
                order._state, order._is_in_doubt = WAITING, True
        self._waiting = [(order._turn, order) for order in self.open.values()]

    def sweep(self, now: float) -> None:
        self._run.is_resting, self._swept_at = False, now
        for order in given_up(self.open.values(), now):
            self._finish(now, order, order._failure(self.turned_away))
        if len(self._waiting) > 2 * len(self.open):
            self._waiting = sorted(it for it in self._waiting if it[1]._state is WAITING)

    def _finish(self, now: float, order: Pending, error: EvencastError | None) -> None:
        if isinstance(error, OutcomeUnknown):
            self._note_doubt(now, order)
            if order._age_s < SAFE_RETRY_AGE_S:
                self._strays_until = max(self._strays_until, order._submitted + order._expires_in_s)
                self._last_stray = max(self._last_stray, order._turn)
        if order._has_own_id and order._knows_age and not order._is_unsent():
            first = order._submitted - order._age_s, order._submitted_at - order._age_s, order._node
            self._first_uses.setdefault(_key(order), first)
            if len(self._first_uses) > _FIRST_USES_KEPT:
                self._first_uses.popitem(last=False)
        del self.open[order.id]
        order._finish(error)

    def _note_doubt(self, now: float, order: Pending) -> None:
        doubts, first = self._doubts, order._submitted - order._age_s
        doubts[order.id] = _Doubt(self._node, order._node, self._connection, crc32(order._data), first, now)
        doubts.move_to_end(order.id)
        while next(iter(doubts.values())).noted < now - _DOUBTS_KEPT_S:
            doubts.popitem(last=False)

    def _take_by(self, order: Pending) -> float:
        """Until when the node may publish it."""
        stale_at, too_old_at = order._stale_at(), order._submitted + self._safe_age_s - order._age_s
        return stale_at if stale_at < too_old_at else too_old_at


def _first_attempt_of(retry: Pending, deadlines: Deadlines) -> bytes:
    """The frame that says what is known of it, and its id does not tell."""
    states_age = retry._knows_age and retry._has_own_id
    first_sent_ns = deadlines.at_node_ns(retry._submitted - retry._age_s) if states_age else None
    node = None if retry._node == first_node(retry.id) else retry._node
    return b"" if first_sent_ns is None and node is None else _wire.retry(first_sent_ns, node)


def _key(order: Pending) -> int:
    return order.id << 32 | crc32(order._data)

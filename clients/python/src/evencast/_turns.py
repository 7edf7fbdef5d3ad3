"""A writer's orders whose outcome is still open. It has no socket and no clock.

An order gets the next turn when it is first sent, and the tape counts each turn once. So each new connection
begins with every turn that the tape has yet to show. The Rust library's `turns.rs` has the same rules, and
`journal/writers.md` gives the reasons.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

from . import _conditions, _wire
from ._blocks import Lacking, Part, Taping
from ._board import MOST_IN_A_RUN, OpenTurn, UnderstudysSide, WritersSide
from ._conditions import Opening, Turn, Void
from ._deadlines import Deadlines, widened
from ._errors import EvencastError, Expired, Fenced, Refused
from ._events import Health, Heartbeat, Refusal
from ._pending import DONE, IN_FLIGHT, RENEWAL, WAITING, Pending, given_up

OTHER_FIRM = "the writer's nodes are not one firm's; `evencast venue firm` makes them so"
TOO_MANY = "the firm has as many writers open as it may"
_FENCED = "the writer has been fenced, since its name was opened again"
_LAPSED = "the writer's lease has lapsed"

# A lease is renewed only once in each auction.
_LEAST_AUCTIONS = 3
_BEATS_PER_LEASE = 5
_TICKS_PER_BEAT = 10
_SILENT_BEATS = 3
# A standby opens so much more often while the name seems about to become free.
_HURRY = 8
_LONGEST_BEAT_S = 1.0
_FIRST_PATIENCE_S = 2.0
_MOST_DOUBLINGS = 3
_REST_S = 0.1
_OPENING_EXPIRY_S = 10.0
_WINDOW_AFTER_A_REFUSAL = 1024
_NEVER_NS = 2**64 - 1
_TAKES_ITS_TURN = (None, Void.EXPIRED)


@dataclass(slots=True)
class _Link:
    """What holds for one connection."""

    began: float = math.inf
    leave_at: float = math.inf
    is_of_firm: bool = False
    is_unfit: bool = False
    is_healthy: bool = False
    is_reading: bool = False
    deadlines: Deadlines | None = None
    skew_ns: int = 0
    # The last turn that it has been sent.
    sent: int = 0
    unanswered: int = 0
    # The turns of those, by id. All renewals have one id, and their answers may come in any order. So that id
    # has the earliest, until all have been answered.
    turns: dict[int, int] = field(default_factory=dict)
    renewals: int = 0
    # An auction accepts its orders only as it closes, so a fixed limit would also limit each auction.
    window: float = math.inf
    # Nothing has been refused since the last order that followed none.
    follows: bool = False
    rest_until: float = -math.inf
    margin_s: float = 0.0
    # An order whose timeout ends before this would reach the node too late.
    too_late: float = -math.inf

    def take_answered(self, id: int) -> int | None:
        """The turn that the node has answered, or an earlier one, if that is known."""
        if id == RENEWAL:
            self.renewals -= 1
            if self.renewals:
                return self.turns.get(id)
        return self.turns.pop(id, None)


class Turns:
    def __init__(
        self,
        firm: int,
        opening: Opening,
        board: WritersSide | UnderstudysSide,
        *,
        has_other_nodes: bool,
        new_id: Callable[[], int],
    ) -> None:
        # By id, as in a publisher's ledger.
        self.open: dict[int, Pending] = {}
        self.turned_away: str | None = None
        self.number: int | None = None
        # No opening counts later, since the program is then told that it has failed.
        self.opens_by = math.inf
        # It has sent an opening that fences the name's holder if it counts.
        self.may_fence = False
        # Why it takes no more orders.
        self.ended: str | None = None
        self.beat_s = beat_of(opening.lease_ms)
        self.tick_s = self.beat_s / _TICKS_PER_BEAT
        self._firm, self._opening, self._opening_id = firm, opening, new_id()
        self._has_other_nodes = has_other_nodes
        self._next_block: int | None = None
        # Of the last whole block.
        self._hash: str | None = None
        self._unsent: deque[Pending] = deque()
        # By number, the turns after the last that the tape has shown.
        self._turns: dict[int, OpenTurn] = {}
        self._settled = self._node = self._fruitless_moves = 0
        self._beat_at, self._opening_beat_s = -math.inf, self.beat_s
        # The instants of the last two orders of the name's present holder.
        self._holder_heard: deque[float] = deque(maxlen=2)
        self._link = _Link()
        self._board = board

    def progress(self) -> tuple[int | None, int, int]:
        """Its number while it has a lease, the last turn that the tape has shown, and the next block."""
        return None if self.ended else self.number, self._settled, self._next_block or 0

    def resume(self, number: int, next_block: int, settled: int) -> None:
        self.number, self._next_block, self._settled = number, next_block, settled

    def bound_to(self) -> None:
        """Its orders may go to any node."""

    def follow(self, node: int) -> None:
        self._node = node

    def wants_another_node(self, now: float) -> bool:
        leave_at = self._link.began + _REST_S if self._link.is_unfit else self._link.leave_at
        return self._has_other_nodes and not self.ended and now >= leave_at

    def add(self, order: Pending) -> None:
        if len(order._data) > _wire.MAX_ORDER_BYTES:
            order._finish(Refused(Refusal.TOO_LARGE))
        elif order._is_retry:
            order._finish(order._failure())
        elif self.ended:
            order._finish(Fenced(self.ended))
        else:
            self.open[order.id] = order
            self._unsent.append(order)

    def take_frames(self, now: float, wall: float = 0.0) -> bytes:
        link, name = self._link, self._opening.name
        if link.began == math.inf:
            link.began = now
            link.leave_at = now + _FIRST_PATIENCE_S * 2 ** min(self._fruitless_moves, _MOST_DOUBLINGS)
            self._fruitless_moves += 1
        # A node that is catching up would have a new writer begin at an old block.
        if not link.is_reading and (self._next_block is not None or link.is_healthy):
            link.is_reading = True
            return _wire.writer(name, self._firm, self._next_block)
        if self.ended or self._next_block is None or not (link.is_of_firm and link.deadlines):
            return b""
        frames, at_node_ns = [_wire.ask_time(0)] if link.deadlines.ask(now) else [], link.deadlines.at_node_ns

        if self.number is None:
            is_free = link.unanswered < link.window and now >= link.rest_until
            if is_free and self._may_open() and not (link.follows and now < self._beat_at):
                self.may_fence = not self._opening.standby
                self._opening.since, self._beat_at = self._next_block, now + self._opening_beat_s
                last_ns = at_node_ns(min(now + _OPENING_EXPIRY_S, self.opens_by)) + link.skew_ns
                conditions = _conditions.encode(last_ns, self._opening)
                frames.append(
                    _wire.publish(self._opening_id, b"", _NEVER_NS, link.follows, False, conditions)
                )
                link.follows, link.unanswered = True, link.unanswered + 1
            return b"".join(frames)

        framer, turns = _framer(name, self.number), self._turns
        while link.unanswered < link.window and now >= link.rest_until:
            next_turn = (link.sent if link.sent > self._settled else self._settled) + 1
            if not (turn := turns.get(next_turn) or self._turn(next_turn)):
                if self._claim(next_turn, now, wall, link.deadlines):
                    continue
                break
            fresh, expires_ns = turn.order, turn.expires_ns
            if fresh and now < fresh._stale_at() and link.too_late < fresh._deadline:
                id, data, deadline_ns = turn.id, fresh._data, at_node_ns(fresh._deadline)
                if expires_ns is not None:
                    # The first attempt may have gone by a node whose clock was fast.
                    anew_ns = at_node_ns(fresh._submitted + fresh._expires_in_s) + link.skew_ns
                    expires_ns = min(expires_ns, anew_ns)
            else:
                id, data, deadline_ns = _stand_in_for(turn.id), b"", _NEVER_NS
            if id != RENEWAL:
                link.turns[id] = next_turn
            else:
                link.turns[id] = min(link.turns.get(id, next_turn), next_turn)
                link.renewals += 1
            if expires_ns is None:
                frames.append(framer(id, data, deadline_ns, link.follows, next_turn))
            else:
                conditions = _conditions.encode(expires_ns, Turn(name, self.number, next_turn))
                frames.append(_wire.publish(id, data, deadline_ns, link.follows, False, conditions))
            link.follows, link.unanswered, link.sent = True, link.unanswered + 1, next_turn
        return b"".join(frames)

    def _may_open(self) -> bool:
        """An opening cannot be taken back, and a tape that stands still may count it when it goes on. So a
        writer that would fence another, and may give up, waits until it has seen a new block."""
        return self._opening.standby or self.opens_by == math.inf or self._hash is not None

    def _turn(self, number: int) -> OpenTurn | None:
        """Whether the writer or its understudy gave it that number."""
        if number not in self._turns and (turn := self._board.theirs(number)):
            self._turns[number] = turn
            if turn.order:
                self.open[turn.id] = turn.order
        return self._turns.get(number)

    def _claim(self, first: int, now: float, wall: float, deadlines: Deadlines) -> bool:
        """Gives turns from `first` on to a run of orders, or to a renewal. False if nothing is to be sent."""
        run: list[OpenTurn] = []
        room = min(MOST_IN_A_RUN, self._link.window - self._link.unanswered) if self._board.has_room() else 0
        unsent = self._unsent
        while unsent and len(run) < room:
            order = unsent.popleft()
            if wall - order._submitted_at > now - order._submitted:
                order._count_sleep(now, wall)
            # The sweep sees to an order that is not worth a turn.
            expiry = order._submitted + order._expires_in_s
            if order._state is WAITING and now < order._deadline and now < expiry:
                order._state = IN_FLIGHT
                expires_ns = deadlines.at_node_ns(expiry) + self._link.skew_ns if expiry < math.inf else None
                run.append(OpenTurn(order.id, expires_ns, order))
        if not run and now < self._beat_at:
            return False
        if self._board.claim(first, turns := run or [OpenTurn(RENEWAL)]):
            self._turns.update(enumerate(turns, first))
            self._beat_at = now + self.beat_s
            return True
        for order in [it.order for it in reversed(run) if it.order]:
            order._state = WAITING
            self._unsent.appendleft(order)
        return bool(run)

    def handle(self, now: float, message: _wire.Message) -> None:
        link = self._link
        if isinstance(message, _wire.Acknowledgement):
            if link.take_answered(message.id) and (order := self.open.get(message.id)):
                order._accept(self._node, message.sequence)
                link.margin_s = 0.0
            link.unanswered, link.window = link.unanswered - 1, link.window + 1
            return
        match message:
            case _wire.Refusing(id, Refusal.OUT_OF_TURN):
                link.take_answered(id)
                link.unanswered -= 1
            case _wire.Refusing(id, reason):
                # The node refuses all that follows it as out of turn.
                refused = link.take_answered(id) or 1
                link.sent, link.unanswered = min(link.sent, refused - 1), link.unanswered - 1
                link.follows, link.window = False, _WINDOW_AFTER_A_REFUSAL
                # An order that came after its timeout has its turn sent again at once, empty.
                if reason is Refusal.EXPIRED:
                    link.margin_s = widened(link.margin_s)
                    link.too_late = now + link.margin_s
                else:
                    link.rest_until = now + _REST_S
                    link.is_unfit |= reason not in (Refusal.OVERLOADED, Refusal.OVER_RATE)
            case Part():
                self._handle_part(now, message)
            case Taping(next_block):
                self._next_block = next_block
            case Lacking(first) if first is not None:
                self.give_up(_LAPSED)
            case _wire.Firm(firm, auction_ms):
                self._opening.lease_ms = max(self._opening.lease_ms, _LEAST_AUCTIONS * auction_ms)
                self.beat_s = beat_of(self._opening.lease_ms)
                link.is_of_firm = firm == self._firm
                link.is_unfit |= not link.is_of_firm
                if self.number is None and not link.is_of_firm:
                    self._end(OTHER_FIRM)
            case Health():
                link.is_healthy = not message._is_unfit()
                link.is_unfit |= not link.is_healthy
            case Heartbeat(time_ns):
                link.deadlines = link.deadlines or Deadlines(now, time_ns)
                link.deadlines.handle_heartbeat(now, time_ns)
            case _wire.Time(_, time_ns) if link.deadlines:
                link.deadlines.handle_time(now, time_ns)
            case _wire.Skew(skew_ns):
                link.skew_ns = skew_ns

    def _handle_part(self, now: float, part: Part) -> None:
        block = part.columns
        # The venue has begun a new tape, or has restarted its tape from an earlier block.
        if self._hash not in (None, block.parent):
            self.give_up(_LAPSED)
        self._hash = block.parent if part.has_more else block.hash
        if any(lapse.number == self.number for lapse in block.lapsed):
            self._end(_LAPSED)
        is_heard = False
        # By columns, since an object for each order would be a tenth of a writer's work.
        ids = map(int.from_bytes, block.id_bytes)
        rows = zip(ids, block.writer, block.void, block.publisher, block.sequence, block.data, strict=True)
        for place, (id, tag, void, publisher, sequence, data) in enumerate(rows):
            if self.ended:
                break
            is_own = id == self._opening_id
            if self.number is None:
                if is_own and not void:
                    self.number = block.number
                elif is_own and void is Void.TOO_MANY:
                    self._end(TOO_MANY)
                elif isinstance(tag, Turn) and void in _TAKES_ITS_TURN:
                    self._holder_heard.append(block.instant_ns[place] / 1e9)
            elif isinstance(tag, Turn):
                is_own = tag.number == self.number
                if is_own and tag.turn == self._settled + 1 and void in _TAKES_ITS_TURN:
                    self._settle(tag.turn, id, publisher, sequence, None if void else data)
            elif not void and block.number > self.number:
                self._end(_FENCED)
            is_heard = is_heard or (is_own and publisher == self._node)
        if is_heard and self._link.follows:
            self._link.leave_at, self._fruitless_moves = now + _SILENT_BEATS * self.beat_s, 0
        self._next_block = block.number + (not part.has_more)
        if self.number is None and len(self._holder_heard) == 2:
            before, last = self._holder_heard
            overdue_s = block.end_ns / 1e9 - last - max(self.beat_s, last - before) - self.beat_s / 2
            is_hurried = 0 <= overdue_s < self._opening.lease_ms / 1000
            self._opening_beat_s = self.beat_s / (_HURRY if is_hurried else 1)
            self._beat_at = min(self._beat_at, now + self._opening_beat_s)

    def _settle(self, number: int, id: int, publisher: int, sequence: int, data: bytes | None) -> None:
        """The tape has this order in that turn. It has no `data` if it is void."""
        turn = self._turns.get(number) or self._turn(number)
        if not turn or (turn.id != id and turn.id != _stand_in_for(id)):
            # Another program of the firm's has used this writer's number, so the later turns are unknown.
            self.give_up(_FENCED)
        elif order := self._turns.pop(number).order:
            order.publisher = publisher
            if stands := id == order.id and data == order._data:
                order._accept(publisher, sequence)
            del self.open[order.id]
            order._finish(None if stands else Expired(sequence))
        self._settled = number

    def handle_disconnect(self) -> None:
        self._link = _Link()

    def sweep(self, now: float) -> None:
        if self.turned_away:
            self.give_up(self.turned_away)
        self._time_out(now)

    def _time_out(self, now: float) -> None:
        for order in (ended := given_up(self.open.values(), now)):
            self._finish(order, order._failure(self.turned_away))
        for turn in self._turns.values() if ended else ():
            if turn.order and turn.order._state is DONE:
                turn.order = None
        while self._unsent and self._unsent[0]._state is DONE:
            self._unsent.popleft()

    def give_up(self, cause: str) -> None:
        """Ends it without the tape's word, so the orders that were sent are unknown."""
        self._time_out(math.inf)
        self._end(cause)

    def _end(self, cause: str) -> None:
        self.ended = self.ended or cause
        self._turns.clear()
        for order in list(self.open.values()):
            self._finish(order, Fenced(cause))

    def _finish(self, order: Pending, error: EvencastError | None) -> None:
        del self.open[order.id]
        order._finish(error)


@lru_cache(maxsize=64)
def _framer(name: str, number: int) -> Callable[[int, bytes, int, bool, int], bytes]:
    return _wire.turns_framer(_conditions.turns_head(name, number))


def beat_of(lease_ms: int) -> float:
    return min(lease_ms / 1000 / _BEATS_PER_LEASE, _LONGEST_BEAT_S)


def _stand_in_for(id: int) -> int:
    """Of the empty turn in a stale order's place. Under the order's own id, it would pass for that order."""
    return id if id == RENEWAL else id ^ 1 << 127

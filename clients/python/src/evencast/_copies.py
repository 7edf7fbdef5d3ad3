"""A writer's order can have a copy at each of its firm's nodes. All but the first that is shown are repeats,
and the order is withdrawn only when its last copy is.

The Rust library's `cursor/copies.rs` has the same rules, and `journal/copies-of-an-order.md` has the reasons.
"""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from copy import deepcopy
from itertools import chain, takewhile
from operator import attrgetter
from typing import Any, NamedTuple, TypeAlias

from ._conditions import Turn
from ._events import Abandoned, Arrival, Order, Superseded
from ._recent import MAX_UNCONFIRMED
from ._shown_turns import FIRM_BUDGET, ShownTurns, WriterKey, covers, joined, touching

_END = 2**64
# How often one abandonment may split pieces. A firm's holes, on both sides of a failover, need no more.
_MOST_SPLITS = 2 * FIRM_BUDGET
# The pieces that one publisher may have superseded, once an abandonment has split them.
_MOST_SUPERSEDED = FIRM_BUDGET + _MOST_SPLITS


class _Piece(NamedTuple):
    """Orders of one writer and one publisher, whose numbers and turns both follow one another."""

    start: int
    end: int
    turn: int
    writer: WriterKey

    def turn_at(self, sequence: int) -> int:
        return self.turn + sequence - self.start

    def turns(self) -> tuple[int, int]:
        return self.turn, self.turn_at(self.end - 1)


Change: TypeAlias = Callable[["Copies"], None]


class Copies:
    """An event takes several steps here, and a signal's handler may raise between them. So the cursor only
    sets `change` as it passes the event. The change is made before the next, and can be begun again."""

    def __init__(self, saved: Mapping[str, Any]) -> None:
        self.change: Change | None = None
        # The node has all that the tape has.
        self.is_node_level = False
        self._is_changing = False
        self._shown = ShownTurns(saved)
        # By publisher, the copies that may yet be abandoned, in sequence.
        self._unconfirmed = _load(saved.get("unconfirmed", {}))
        # Those that were abandoned while another stood, until one is confirmed. They have not been undone.
        self._superseded = {
            key: list(it)[-_MOST_SUPERSEDED:] for key, it in _load(saved.get("superseded", {})).items()
        }

    def save(self) -> dict[str, Any]:
        # A handler must not disturb the change that it has interrupted.
        it = deepcopy(self) if self._is_changing else self
        it.make_change()
        saved = {
            **it._shown.save(),
            "unconfirmed": _save(it._unconfirmed),
            "superseded": _save(it._superseded),
        }
        return {key: value for key, value in saved.items() if value}

    def make_change(self) -> None:
        if self.change:
            self._is_changing = True
            self.change(self)
            self.change, self._is_changing = None, False

    def judge(self, order: Order, firm: int) -> tuple[bool, Change | None]:
        """Whether another copy of the order has been shown."""
        self.make_change()
        if not isinstance(tag := order.writer, Turn):
            return False, None
        publisher, sequence, turn = order.publisher, order.sequence, tag.turn
        writer, second = (
            self._shown.writer_of(order, firm, tag),
            min(order.instant_ns, order.arrived_ns) // 10**9,
        )
        is_level = self.is_node_level and order.arrival is not Arrival.REPLAYED
        level_s = order.arrived_ns // 10**9 if is_level else None

        def change(it: Copies) -> None:
            if writer:
                it._note(publisher, _Piece(sequence, sequence + 1, turn, writer), second, level_s)
            it.confirm(publisher, sequence - MAX_UNCONFIRMED)

        return bool(order.data and writer and self._shown.has(writer, turn, second)), change

    def _note(self, publisher: int, piece: _Piece, second: int, level_s: int | None) -> None:
        """`level_s` is when the order arrived, if the subscriber has had all that the tape has."""
        self._shown.note(piece.writer, piece.turn, second, publisher)
        if pieces := self._unconfirmed.get(publisher):
            _push(pieces, piece)
        else:
            self._unconfirmed[publisher] = deque([piece])
        if level_s is not None:
            lists = (some for all in (self._unconfirmed, self._superseded) for some in all.values())
            self._shown.forget(piece.writer[0], second, level_s, (it.writer for some in lists for it in some))

    def confirm(self, publisher: int, end: int) -> None:
        """The publisher's orders below `end` can no longer be abandoned."""
        pieces = self._unconfirmed.get(publisher)
        while pieces and (it := pieces[0]).start < end:
            self._shown.confirm(it.writer, it.turn, it.turn_at(min(it.end, end) - 1))
            if end < it.end:
                pieces[0] = _Piece(end, it.end, it.turn_at(end), it.writer)
            else:
                pieces.popleft()

    def divide(self, told: Abandoned) -> list[Abandoned | Superseded]:
        """What a program is told of an abandonment. The highest orders come first, so that each event steps
        the position back to its own start."""
        self.make_change()
        publisher, pieces = told.publisher, self._unconfirmed.get(told.publisher, deque())
        lost, others = (
            _tail(pieces, told.start),
            (it for it in self._unconfirmed.values() if it is not pieces),
        )
        standing = _Standing(self._shown, lost, chain(_part(pieces, 0, told.start) if lost else (), *others))
        events, top = list[Abandoned | Superseded](), told.end
        for start, end in reversed(standing.numbers(lost, stand=True)):
            events += [Abandoned(publisher, end, top)] if end < top else []
            events.append(Superseded(publisher, start, end))
            top = start
        return [*events, Abandoned(publisher, told.start, top)] if told.start < top or not events else events

    def withdraw(self, event: Abandoned | Superseded, position: int) -> tuple[bool, Change]:
        """False if those orders were superseded before, so that the position has left them already.

        Any other abandonment ends at the subscriber's position. A cursor that was rebuilt from filtered lines
        can be behind that, and can lack superseded orders, but it is never ahead.
        """
        self.make_change()
        publisher, start, end = event.publisher, event.start, event.end
        superseded = self._superseded.get(publisher, [])
        moves = isinstance(event, Superseded) or end == position
        if not moves and position < end:
            count = sum(it.end - it.start for it in _part(superseded, start, end))
            moves = not count or (start < position and count < end - start)
        if isinstance(event, Superseded):
            superseded = superseded.copy()
            for piece in filter(self._is_open, _tail(self._unconfirmed.get(publisher, deque()), start)):
                _replace(superseded, piece.start, piece.end, [piece])
                del superseded[:-FIRM_BUDGET]
        elif not moves:
            superseded = superseded.copy()
            _replace(superseded, start, end, [])
            del superseded[:-_MOST_SUPERSEDED]

        def change(it: Copies) -> None:
            it._superseded[publisher] = superseded
            if moves:
                _truncate(it._unconfirmed.get(publisher, deque()), start)

        return moves, change

    def orphans(self) -> list[Abandoned]:
        """The withdrawals of superseded orders whose other copies have all been abandoned since."""
        self.make_change()
        self._superseded = {
            key: list(filter(self._is_open, it)) for key, it in self._superseded.items() if it
        }
        standing = _Standing(
            self._shown, chain(*self._superseded.values()), chain(*self._unconfirmed.values())
        )
        return [
            Abandoned(publisher, start, end)
            for publisher, pieces in sorted(self._superseded.items())
            for start, end in standing.numbers(pieces, stand=False)
        ]

    def _is_open(self, it: _Piece) -> bool:
        return not covers(self._shown.confirmed(it.writer), *it.turns())


class _Standing:
    """The turns of the writers of `asked` that have a copy which is confirmed, or is among `left`."""

    def __init__(self, shown: ShownTurns, asked: Iterable[_Piece], left: Iterable[_Piece]) -> None:
        turns = {writer: shown.confirmed(writer).copy() for writer in {it.writer for it in asked}}
        for it in left if turns else ():
            if it.writer in turns:
                turns[it.writer].append(it.turns())
        self._turns = {writer: joined(runs) for writer, runs in turns.items()}
        # Past this, only the first of a piece's runs stands. Many pieces can lie over the same holes.
        self._splits_left = _MOST_SPLITS

    def numbers(self, pieces: Iterable[_Piece], stand: bool) -> list[tuple[int, int]]:
        """The ranges of numbers among `pieces` that stand, or else those that do not."""
        ranges: list[tuple[int, int]] = []
        for it in pieces:
            runs = self._turns[it.writer]
            places = touching(runs, *it.turns())[: 1 + self._splits_left]
            self._splits_left -= max(len(places) - 1, 0)
            turns = (turn for at in places for turn in (runs[at][0], runs[at][1] + 1))
            edges = [min(max(it.start + turn - it.turn, it.start), it.end) for turn in turns]
            edges = edges if stand else [it.start, *edges, it.end]
            for start, end in zip(edges[::2], edges[1::2], strict=True):
                if start < end:
                    ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == start else start, end))
        return ranges


def _push(pieces: deque[_Piece], piece: _Piece) -> None:
    """It takes the place of every number from its own on."""
    _truncate(pieces, piece.start)
    last = pieces[-1] if pieces else None
    if last and (last.end, last.turn_at(last.end), last.writer) == (piece.start, piece.turn, piece.writer):
        pieces[-1] = _Piece(last.start, piece.end, last.turn, last.writer)
    elif piece.start < piece.end:
        pieces.append(piece)


def _truncate(pieces: deque[_Piece], end: int) -> None:
    while pieces and end < (last := pieces[-1]).end:
        if last.start < end:
            pieces[-1] = last._replace(end=end)
        else:
            pieces.pop()


def _tail(pieces: deque[_Piece], start: int) -> list[_Piece]:
    return _part(takewhile(lambda it: start < it.end, reversed(pieces)), start, _END)[::-1]


def _places(pieces: list[_Piece], start: int, end: int) -> range:
    """Of those that have any of these numbers."""
    first = bisect_right(pieces, start, key=attrgetter("end"))
    return range(first, bisect_left(pieces, end, key=attrgetter("start")) if start < end else first)


def _replace(pieces: list[_Piece], start: int, end: int, new: list[_Piece]) -> None:
    places = _places(pieces, start, end)
    old = pieces[places.start : places.stop]
    pieces[places.start : places.stop] = _part(old, 0, start) + new + _part(old, end, _END)


def _part(pieces: Iterable[_Piece], start: int, end: int) -> list[_Piece]:
    return [
        it
        if start <= it.start and it.end <= end
        else _Piece(max(start, it.start), min(end, it.end), it.turn_at(max(start, it.start)), it.writer)
        for it in pieces
        if start < it.end and it.start < end
    ]


def _load(saved: Mapping[str, Any]) -> dict[int, deque[_Piece]]:
    """Each publisher's are then in sequence, and no two share a number."""
    lists = {int(publisher): deque[_Piece]() for publisher in saved}
    for publisher, pieces in saved.items():
        for start, end, turn, (firm, number, name, mark) in sorted(pieces, key=lambda it: int(it[0])):
            writer = int(firm), int(number), name, int(mark)
            _push(lists[int(publisher)], _Piece(int(start), int(end), int(turn), writer))
    return lists


def _save(pieces: Mapping[int, Iterable[_Piece]]) -> dict[str, Any]:
    return {str(key): [[*it[:3], list(it.writer)] for it in some] for key, some in pieces.items() if some}

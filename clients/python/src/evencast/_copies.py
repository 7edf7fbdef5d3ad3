"""A writer's order can have a copy at each of its firm's nodes. All but the first that is shown are repeats,
and the order is withdrawn only when its last copy is.

The Rust library's `cursor/copies.rs` has the same rules, and `journal/copies-of-an-order.md` has the reasons.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from copy import deepcopy
from itertools import chain
from typing import Any, NamedTuple, TypeAlias

from ._conditions import Turn
from ._events import Abandoned, Arrival, Order, Superseded
from ._recent import MAX_UNCONFIRMED
from ._shown_turns import Runs, ShownTurns, WriterKey, add, contains

_END = 2**64


class _Piece(NamedTuple):
    """Orders of one writer and one publisher, whose numbers and turns both follow one another."""

    start: int
    end: int
    turn: int
    writer: WriterKey

    def turn_at(self, sequence: int) -> int:
        return self.turn + sequence - self.start


_Pieces: TypeAlias = dict[int, deque[_Piece]]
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
        self._superseded = _load(saved.get("superseded", {}))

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

        def change(it: Copies) -> None:
            if writer:
                it._note(publisher, _Piece(sequence, sequence + 1, turn, writer), second, is_level)
            it.confirm(publisher, sequence - MAX_UNCONFIRMED)

        return bool(order.data and writer and self._shown.has(writer, turn, second)), change

    def _note(self, publisher: int, piece: _Piece, second: int, is_level: bool) -> None:
        self._shown.note(piece.writer, piece.turn, second, publisher)
        if not (pieces := self._unconfirmed.get(publisher)):
            self._unconfirmed[publisher] = deque([piece])
        elif (last := pieces[-1]).end != piece.end:
            if (last.end, last.turn_at(last.end), last.writer) == (piece.start, piece.turn, piece.writer):
                pieces[-1] = _Piece(last.start, piece.end, last.turn, last.writer)
            else:
                pieces.append(piece)
        if is_level:
            lists = chain(self._unconfirmed.values(), self._superseded.values())
            self._shown.forget(piece.writer[0], second, (it.writer for some in lists for it in some))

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
        publisher, pieces = told.publisher, self._unconfirmed.get(told.publisher, ())
        stands = self._stands_among(self._unconfirmed | {publisher: _part(pieces, 0, told.start)})
        events, top = list[Abandoned | Superseded](), told.end
        for start, end in reversed(_numbers_where(_part(pieces, told.start, _END), stands)):
            events += [Abandoned(publisher, end, top)] if end < top else []
            events.append(Superseded(publisher, start, end))
            top = start
        return [*events, Abandoned(publisher, told.start, top)] if told.start < top or not events else events

    def withdraw(self, event: Abandoned | Superseded, position: int) -> tuple[bool, Change]:
        """False if those orders were superseded before, so that the position has left them already."""
        self.make_change()
        publisher, start, end = event.publisher, event.start, event.end
        unconfirmed, superseded = (it.get(publisher, deque()) for it in (self._unconfirmed, self._superseded))
        moves = isinstance(event, Superseded) or end == position or not _part(superseded, start, end)
        if isinstance(event, Superseded):
            superseded = superseded + deque(filter(self._is_open, _part(unconfirmed, start, _END)))
        if moves:
            unconfirmed = _part(unconfirmed, 0, start)
        else:
            superseded = _part(superseded, 0, start) + _part(superseded, end, _END)

        def change(it: Copies) -> None:
            it._unconfirmed[publisher], it._superseded[publisher] = unconfirmed, superseded

        return moves, change

    def orphans(self) -> list[Abandoned]:
        """The withdrawals of superseded orders whose other copies have all been abandoned since."""
        self.make_change()
        self._superseded = {key: deque(filter(self._is_open, it)) for key, it in self._superseded.items()}
        stands = self._stands_among(self._unconfirmed)
        return [
            Abandoned(publisher, start, end)
            for publisher, pieces in sorted(self._superseded.items())
            for start, end in _numbers_where(pieces, lambda writer, turn: not stands(writer, turn))
        ]

    def _is_open(self, it: _Piece) -> bool:
        return not all(
            self._shown.is_confirmed(it.writer, turn) for turn in range(it.turn, it.turn_at(it.end))
        )

    def _stands_among(self, pieces: _Pieces) -> Callable[[WriterKey, int], bool]:
        """Whether a writer's turn has a copy that is confirmed, or is among `pieces`."""
        turns = defaultdict[WriterKey, Runs](list)
        for it in chain(*pieces.values()):
            add(turns[it.writer], it.turn, it.turn_at(it.end - 1))
        return lambda writer, turn: self._shown.is_confirmed(writer, turn) or contains(turns[writer], turn)


def _part(pieces: Iterable[_Piece], start: int, end: int) -> deque[_Piece]:
    return deque(
        it
        if start <= it.start and it.end <= end
        else _Piece(max(start, it.start), min(end, it.end), it.turn_at(max(start, it.start)), it.writer)
        for it in pieces
        if start < it.end and it.start < end
    )


def _numbers_where(pieces: Iterable[_Piece], test: Callable[[WriterKey, int], bool]) -> list[tuple[int, int]]:
    """The ranges of numbers whose writer and turn pass the test."""
    ranges: list[tuple[int, int]] = []
    for at in (at for it in pieces for at in range(it.start, it.end) if test(it.writer, it.turn_at(at))):
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == at else at, at + 1))
    return ranges


def _load(saved: Mapping[str, Any]) -> _Pieces:
    return {
        int(publisher): deque(
            _Piece(int(start), int(end), int(turn), (int(firm), int(number), name, int(mark)))
            for start, end, turn, (firm, number, name, mark) in pieces
        )
        for publisher, pieces in saved.items()
    }


def _save(pieces: _Pieces) -> dict[str, Any]:
    return {str(key): [[*it[:3], list(it.writer)] for it in some] for key, some in pieces.items() if some}

"""The turns of each writer that have been shown. A writer that changes nodes sends some again.

The Rust library's `cursor/turns.rs` has the same rules. Each change here can be made twice with no harm.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Any, TypeAlias

from ._conditions import Turn
from ._events import Order
from ._pending import RENEWAL, writers_mark

# So many of each firm's are kept, however old they are.
_KEPT_WRITERS = 64
# Only a firm that means to fill its readers' memory gets as far as these.
_MAX_WRITERS = 1 << 16
_MAX_RUNS = 1 << 17
# Ten times the longest lease.
_FORGET_AFTER_S = 600
# No node takes an order after its timeout, so the instants of its copies are closer than this.
_COPIES_APART_S = 120
_FIRST, _LAST = itemgetter(0), itemgetter(1)

# The first and last turn of each run, in rising order.
Runs: TypeAlias = list[tuple[int, int]]
# The firm under which a writer was first shown, and its number, name and mark.
WriterKey: TypeAlias = tuple[int, int, str, int]


def contains(runs: Runs, turn: int) -> bool:
    return (at := bisect_left(runs, turn, key=_LAST)) < len(runs) and runs[at][0] <= turn


def add(runs: Runs, first: int, last: int) -> None:
    start, end = bisect_left(runs, first - 1, key=_LAST), bisect_right(runs, last + 1, key=_FIRST)
    if start < end:
        first, last = min(first, runs[start][0]), max(last, runs[end - 1][1])
    runs[start:end] = [(first, last)]
    if len(runs) > _MAX_RUNS:
        runs[:2] = [(runs[0][0], runs[1][1])]


@dataclass(slots=True)
class _Shown:
    turns: Runs = field(default_factory=list)
    # Those that have a copy on the tape.
    confirmed: Runs = field(default_factory=list)
    # The second and the publisher of its last order.
    heard: tuple[int, int] = (-1, -1)


class ShownTurns:
    def __init__(self, saved: Mapping[str, Any]) -> None:
        # By firm, so that no stranger can have a writer's order taken for a repeat.
        self._firms: dict[int, dict[WriterKey, _Shown]] = {}
        # The marks of the writers that have one firm, number and name.
        self._marks: dict[tuple[int, int, str], set[int]] = {}
        # By firm, the highest number of a forgotten writer, and a second before which all their copies are.
        self._forgotten = {int(firm): (int(a), int(b)) for firm, (a, b) in saved.get("forgotten", {}).items()}
        self._swept_s: dict[int, int] = {}
        for firm, writers in saved.get("writers", {}).items():
            for it in writers:
                shown = self._entry((int(firm), int(it["number"]), it["name"], int(it.get("mark", 0))))
                shown.turns, shown.confirmed = _pairs(it["turns"]), _pairs(it.get("confirmed", it["turns"]))
                [shown.heard] = _pairs([it.get("heard", shown.heard)])

    def save(self) -> dict[str, Any]:
        def save(key: WriterKey, it: _Shown) -> dict[str, Any]:
            return {
                "name": key[2],
                "number": key[1],
                **({"mark": key[3]} if key[3] else {}),
                "turns": list(map(list, it.turns)),
                **({"confirmed": list(map(list, it.confirmed))} if it.confirmed != it.turns else {}),
                **({"heard": list(it.heard)} if it.heard[0] >= 0 else {}),
            }

        return {
            "writers": {
                str(id): [save(key, it[key]) for key in sorted(it)] for id, it in self._firms.items()
            },
            "forgotten": {str(firm): list(it) for firm, it in self._forgotten.items()},
        }

    def writer_of(self, order: Order, firm: int, tag: Turn) -> WriterKey | None:
        """None for a stale order that is sent again without its bytes, since its first copy may yet count."""
        names = [(it, tag.number, tag.name) for it in (firm, *order.other_firms)]
        if order.data:
            keys = [(*it, writers_mark(order.id)) for it in names]
            known = [(key, it) for key in keys if (it := self._get(key))] if order.other_firms else []
            return min(known, key=lambda it: it[1].heard[1] != order.publisher)[0] if known else keys[0]
        # A renewal has no mark. It is noted only so that it leaves no hole.
        marks = [(it, self._marks.get(it, ())) for it in names if order.id == RENEWAL]
        keys = [(*it, mark) for it, some in marks if len(some) <= _KEPT_WRITERS for mark in some]
        here = [(it.heard, key) for key in keys if (it := self._get(key)) and it.heard[1] == order.publisher]
        return max(here)[1] if here else None

    def has(self, key: WriterKey, turn: int, second: int) -> bool:
        # A cursor of 0.4.0 has each writer's turns without its mark.
        if (old := self._get((*key[:3], 0))) and old.heard[0] < 0 and contains(old.turns, turn):
            return True
        # All of a writer's orders that count have been shown by the time it is forgotten.
        number, before_s = self._forgotten.get(key[0], (0, 0))
        shown = self._get(key)
        return (key[1] <= number and second < before_s) or bool(shown and contains(shown.turns, turn))

    def note(self, key: WriterKey, turn: int, second: int, publisher: int) -> None:
        shown = self._entry(key)
        add(shown.turns, turn, turn)
        shown.heard = max(shown.heard[0], second), publisher
        if len(writers := self._firms[key[0]]) > _MAX_WRITERS:
            self._remove(next(iter(writers)))

    def forget(self, firm: int, second: int, needed: Iterable[WriterKey]) -> None:
        """Forgets writers that ended long ago. The subscriber must have had all that the tape has."""
        writers = self._firms[firm]
        if len(writers) <= _KEPT_WRITERS or second <= self._swept_s.get(firm, 0):
            return
        self._swept_s[firm], before_s = second, max(second - _FORGET_AFTER_S, 0)
        ended = sorted({key for key, it in writers.items() if it.heard[0] < before_s}.difference(needed))
        for key in ended[: len(writers) - _KEPT_WRITERS]:
            number, end_s = self._forgotten.get(firm, (0, 0))
            self._forgotten[firm] = max(number, key[1]), max(end_s, before_s + _COPIES_APART_S)
            self._remove(key)

    def confirm(self, key: WriterKey, first: int, last: int) -> None:
        if shown := self._get(key):
            add(shown.confirmed, first, last)

    def is_confirmed(self, key: WriterKey, turn: int) -> bool:
        return bool((shown := self._get(key)) and contains(shown.confirmed, turn))

    def _get(self, key: WriterKey) -> _Shown | None:
        return self._firms.get(key[0], {}).get(key)

    def _entry(self, key: WriterKey) -> _Shown:
        if shown := self._get(key):
            return shown
        self._marks.setdefault(key[:3], set()).add(key[3])
        return self._firms.setdefault(key[0], {}).setdefault(key, _Shown())

    def _remove(self, key: WriterKey) -> None:
        del self._firms[key[0]][key]
        self._marks[key[:3]].remove(key[3])
        if not self._marks[key[:3]]:
            del self._marks[key[:3]]


def _pairs(saved: Iterable[Any]) -> Runs:
    return [(int(first), int(last)) for first, last in saved]

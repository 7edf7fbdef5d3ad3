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

# What one firm's writers may cost, at one for each hole in their turns. Past it, the firm loses those that
# were heard longest ago, and its lowest holes are closed. So only its own late copies can be misjudged.
FIRM_BUDGET = 4096
_WRITER_COST = 4
# So many of each firm's are kept, however old they are.
_KEPT_WRITERS = 64
# A search for a firm's ended writers looks at every open copy.
_SWEEP_EVERY_S = 60
# Ten times the longest lease.
_FORGET_AFTER_S = 600
# No node takes an order after its timeout, so the instants of its copies are closer than this.
_COPIES_APART_S = 120
_FIRST, _LAST = itemgetter(0), itemgetter(1)

# The first and last turn of each run, in rising order.
Runs: TypeAlias = list[tuple[int, int]]
# The firm under which a writer was first shown, and its number, name and mark.
WriterKey: TypeAlias = tuple[int, int, str, int]


def covers(runs: Runs, first: int, last: int) -> bool:
    at = bisect_left(runs, first, key=_LAST)
    return at < len(runs) and runs[at][0] <= first and last <= runs[at][1]


def touching(runs: Runs, first: int, last: int) -> range:
    """The places of the runs that have any of these turns."""
    return range(bisect_left(runs, first, key=_LAST), bisect_right(runs, last, key=_FIRST))


def joined(some: Iterable[tuple[int, int]]) -> Runs:
    """They may come in any order, and overlap."""
    runs: Runs = []
    for first, last in sorted(some):
        if runs and first <= runs[-1][1] + 1:
            runs[-1] = runs[-1][0], max(last, runs[-1][1])
        elif first <= last:
            runs.append((first, last))
    return runs


def _add(runs: Runs, first: int, last: int) -> int:
    """Gives how many holes that adds."""
    start, end = bisect_left(runs, first - 1, key=_LAST), bisect_right(runs, last + 1, key=_FIRST)
    if start < end:
        first, last = min(first, runs[start][0]), max(last, runs[end - 1][1])
    holes = start + 1 - end if runs else 0
    runs[start:end] = [(first, last)]
    return holes


def _holes(runs: Runs) -> int:
    return max(len(runs) - 1, 0)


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
        self._next_sweep_s: dict[int, int] = {}
        # An interruption can leave one a little out, until it is counted again.
        self._costs: dict[int, int] = {}
        for firm, writers in saved.get("writers", {}).items():
            for it in writers:
                shown = self._entry((int(firm), int(it["number"]), it["name"], int(it.get("mark", 0))))
                shown.turns = joined(_pairs(it["turns"]))
                shown.confirmed = joined(_pairs(it.get("confirmed", it["turns"])))
                [shown.heard] = _pairs([it.get("heard", shown.heard)])
        for firm in self._firms:
            self._count(firm)
            self._charge(firm, 0)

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
        if (old := self._get((*key[:3], 0))) and old.heard[0] < 0 and covers(old.turns, turn, turn):
            return True
        # All of a writer's orders that count have been shown by the time it is forgotten.
        number, before_s = self._forgotten.get(key[0], (0, 0))
        shown = self._get(key)
        return (key[1] <= number and second < before_s) or bool(shown and covers(shown.turns, turn, turn))

    def note(self, key: WriterKey, turn: int, second: int, publisher: int) -> None:
        shown = self._entry(key)
        shown.heard = max(shown.heard[0], second), publisher
        self._charge(key[0], _add(shown.turns, turn, turn))

    def forget(self, firm: int, second: int, arrived_s: int, needed: Iterable[WriterKey]) -> None:
        """Forgets writers that ended long ago. The subscriber must have had all that the tape has."""
        writers = self._firms[firm]
        if len(writers) <= _KEPT_WRITERS or arrived_s < self._next_sweep_s.get(firm, 0):
            return
        self._next_sweep_s[firm], before_s = arrived_s + _SWEEP_EVERY_S, max(second - _FORGET_AFTER_S, 0)
        ended = sorted({key for key, it in writers.items() if it.heard[0] < before_s}.difference(needed))
        for key in ended[: len(writers) - _KEPT_WRITERS]:
            number, end_s = self._forgotten.get(firm, (0, 0))
            self._forgotten[firm] = max(number, key[1]), max(end_s, before_s + _COPIES_APART_S)
            self._remove(key)
        self._count(firm)

    def confirm(self, key: WriterKey, first: int, last: int) -> None:
        if shown := self._get(key):
            self._charge(key[0], _add(shown.confirmed, first, last))

    def confirmed(self, key: WriterKey) -> Runs:
        """Its turns that have a copy on the tape."""
        return shown.confirmed if (shown := self._get(key)) else []

    def _charge(self, firm: int, cost: int) -> None:
        self._costs[firm] += cost
        if self._costs[firm] > FIRM_BUDGET:
            # It frees a quarter at once, so that an order pays little of the search.
            self._shrink(firm, FIRM_BUDGET * 3 // 4)

    def _shrink(self, firm: int, cost: int) -> None:
        """Two thirds of `cost` may go to writers. Those that have the most holes lose them first."""
        writers = self._firms[firm]
        by_age = sorted(writers, key=lambda key: (writers[key].heard, key), reverse=True)
        for key in by_age[cost * 2 // 3 // _WRITER_COST :]:
            self._remove(key)
        lists = [runs for it in writers.values() for runs in (it.turns, it.confirmed) if len(runs) > 1]
        most = room = cost - _WRITER_COST * len(writers)
        while sum(min(_holes(it), most) for it in lists) > room:
            most = most * 3 // 4
        for runs in lists:
            if (closed := _holes(runs) - most) > 0:
                runs[: closed + 1] = [(runs[0][0], runs[closed][1])]
        self._count(firm)

    def _count(self, firm: int) -> None:
        writers = self._firms[firm].values()
        self._costs[firm] = sum(_WRITER_COST + _holes(it.turns) + _holes(it.confirmed) for it in writers)

    def _get(self, key: WriterKey) -> _Shown | None:
        return self._firms.get(key[0], {}).get(key)

    def _entry(self, key: WriterKey) -> _Shown:
        if shown := self._get(key):
            return shown
        self._marks.setdefault(key[:3], set()).add(key[3])
        self._costs[key[0]] = self._costs.get(key[0], 0) + _WRITER_COST
        return self._firms.setdefault(key[0], {}).setdefault(key, _Shown())

    def _remove(self, key: WriterKey) -> None:
        del self._firms[key[0]][key]
        self._marks[key[:3]].remove(key[3])
        if not self._marks[key[:3]]:
            del self._marks[key[:3]]


def _pairs(saved: Iterable[Any]) -> Runs:
    return [(int(first), int(last)) for first, last in saved]

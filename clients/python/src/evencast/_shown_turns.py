"""The turns of one firm's writers that have been shown. A writer that changes nodes sends some again."""

from typing import TypeAlias

from ._conditions import Turn
from ._events import Order
from ._pending import RENEWAL

# As many as a firm may have open. What is forgotten can only leave a repeat unmarked.
_MAX_WRITERS = 64
_MAX_RUNS = 16

# By name and number, with the last heard last: the first and last turn of each run, in rising order.
ShownTurns: TypeAlias = dict[tuple[str, int], list[tuple[int, int]]]


def with_turn(shown: ShownTurns, order: Order) -> tuple[ShownTurns, bool]:
    """Also says whether the order's turn was there before. It changes nothing."""
    # An order that has gone stale is sent again without its bytes, and its first copy may yet count.
    if not isinstance(order.writer, Turn) or not (order.data or order.id == RENEWAL):
        return shown, False
    shown, writer, turn = shown.copy(), (order.writer.name, order.writer.number), order.writer.turn
    runs = shown.pop(writer, [])
    touching = [run for run in runs if run[0] - 1 <= turn <= run[1] + 1]
    ends = [turn, *(end for run in touching for end in run)]
    shown[writer] = sorted([(min(ends), max(ends)), *(it for it in runs if it not in touching)])[-_MAX_RUNS:]
    if len(shown) > _MAX_WRITERS:
        del shown[next(iter(shown))]
    return shown, any(first <= turn <= last for first, last in touching)

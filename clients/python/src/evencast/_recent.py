"""The orders of one publisher that may yet be abandoned and retried."""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from zlib import crc32

from ._events import Order

MARK_BYTES = 20
# The most that a publisher has out without confirmation.
MAX_UNCONFIRMED = 1 << 18
# A retry comes within 90 s. The rest is for restarts and steps of the clock, which each begin a stretch.
_MAX_STRETCHES = 100
# Lets the oldest go, whatever the publisher's clock says.
_MAX_STRETCH_ORDERS = MAX_UNCONFIRMED // 8


def mark(order: Order) -> bytes:
    """Its id and the CRC-32 of its bytes, since an id that the node has forgotten may be used for another."""
    return (order.id << 32 | crc32(order.data)).to_bytes(MARK_BYTES)


def split(marks: bytes | bytearray) -> Iterator[bytes]:
    return (bytes(marks[at : at + MARK_BYTES]) for at in range(0, len(marks), MARK_BYTES))


@dataclass(slots=True)
class Stretch:
    """Orders with consecutive numbers, whose instants are in one second. A filter leaves marks of zeros."""

    first: int
    second: int
    marks: bytearray


class Recent:
    """It counts only the seconds in which the publisher sent something, so it does not run out while that is
    down, or when a clock steps."""

    def __init__(self, stretches: Iterable[Stretch] = ()) -> None:
        self.stretches = deque(stretches, maxlen=_MAX_STRETCHES)

    def push(self, order: Order, mark: bytes) -> None:
        """It adds the mark in its last step, after which no signal's handler runs."""
        stretches, second = self.stretches, order.instant_ns // 1_000_000_000
        if stretches:
            last = stretches[-1]
            count, place = len(last.marks) // MARK_BYTES, order.sequence - last.first
            # A batch's instant can be a little before that of the batch before.
            if 0 <= last.second - second <= 1 and count <= place < _MAX_STRETCH_ORDERS:
                last.marks += mark if place == count else bytes((place - count) * MARK_BYTES) + mark
                return
        spare = sum(len(stretch.marks) for stretch in stretches) - MAX_UNCONFIRMED * MARK_BYTES
        while stretches and len(stretches[0].marks) <= spare:
            spare -= len(stretches.popleft().marks)
        stretches += (Stretch(order.sequence, second, bytearray(mark)),)

    def first(self, default: int) -> int:
        return self.stretches[0].first if self.stretches else default

    def since(self, start: int) -> Iterator[Stretch]:
        """The orders numbered `start` and up."""
        for it in self.stretches:
            if marks := it.marks[max(0, start - it.first) * MARK_BYTES :]:
                yield Stretch(max(start, it.first), it.second, marks)

    def divide(self, start: int) -> tuple["Recent", list[bytes]]:
        """The orders numbered below `start`, and the marks of the rest. It changes nothing."""
        below, rest = Recent(), list[bytes]()
        for it in self.stretches:
            kept = max(0, start - it.first) * MARK_BYTES
            if kept:
                below.stretches.append(Stretch(it.first, it.second, it.marks[:kept]))
            rest += split(it.marks[kept:])
        return below, rest

"""The orders of one publisher that may yet be abandoned and retried."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from zlib import crc32

from ._events import Order

MARK_BYTES = 20
# The most that a publisher has out without confirmation.
MAX_UNCONFIRMED = 1 << 18
# A retry comes within 90 s. The rest is for restarts and steps of the clock, which each begin a second.
_MAX_SECONDS = 100
# Lets the oldest go, whatever the publisher's clock says.
_MAX_STRETCH_ORDERS = MAX_UNCONFIRMED // 8


def mark(order: Order) -> bytes:
    """Its id and the CRC-32 of its bytes, since an id that the node has forgotten may be used for another."""
    return (order.id << 32 | crc32(order.data)).to_bytes(MARK_BYTES)


def split(marks: bytes | bytearray) -> Iterator[bytes]:
    return (bytes(marks[at : at + MARK_BYTES]) for at in range(0, len(marks), MARK_BYTES))


@dataclass(slots=True)
class Stretch:
    """Orders with consecutive numbers, whose instants are in one second. Those left out take no room."""

    first: int
    second: int
    marks: bytearray


class Recent:
    """It counts only the seconds in which the publisher sent something, so it does not run out while that is
    down, or when a clock steps."""

    def __init__(self, stretches: Iterable[Stretch] = ()) -> None:
        self.stretches = [it for it in stretches if it.marks]
        self._orders = sum(len(it.marks) for it in self.stretches) // MARK_BYTES
        self._seconds = sum(map(self._begins_second, range(len(self.stretches))))

    def push(self, order: Order, mark: bytes) -> None:
        """It adds the mark in its last step, after which no signal's handler runs."""
        stretches, second, is_new_second = self.stretches, order.instant_ns // 1_000_000_000, True
        # A batch's instant can be a little before that of the batch before.
        if stretches and 0 <= (last := stretches[-1]).second - second <= 1:
            if order.sequence - last.first == len(last.marks) // MARK_BYTES < _MAX_STRETCH_ORDERS:
                last.marks += mark
                self._orders += 1
                return
            second, is_new_second = last.second, False
        if is_new_second or self._orders >= MAX_UNCONFIRMED + _MAX_STRETCH_ORDERS:
            self._forget_oldest(_MAX_SECONDS - is_new_second)
        stretches += (Stretch(order.sequence, second, bytearray(mark)),)
        self._orders += 1
        self._seconds += is_new_second

    def _forget_oldest(self, most_seconds: int) -> None:
        count, orders, seconds = 0, self._orders, self._seconds
        for it in self.stretches:
            left = orders - len(it.marks) // MARK_BYTES
            if seconds <= most_seconds and left < MAX_UNCONFIRMED:
                break
            count, orders = count + 1, left
            seconds -= count == len(self.stretches) or self._begins_second(count)
        self.stretches[:count], self._orders, self._seconds = [], orders, seconds

    def _begins_second(self, at: int) -> bool:
        return at == 0 or self.stretches[at - 1].second != self.stretches[at].second

    def since(self, start: int) -> Iterator[Stretch]:
        """The orders numbered `start` and up."""
        for it in self.stretches:
            if marks := it.marks[max(0, start - it.first) * MARK_BYTES :]:
                yield Stretch(max(start, it.first), it.second, marks)

    def tail(self, start: int) -> list[bytes]:
        """The marks of the orders numbered `start` and up."""
        count, kept = self._cut_at(start)
        parts = [it.marks for it in self.stretches[count:]]
        if count:
            parts.insert(0, self.stretches[count - 1].marks[kept:])
        return [it for part in parts for it in split(part)]

    def truncate(self, start: int, orders: int) -> None:
        """Forgets its `tail` of so many orders, in a last step that no signal's handler interrupts."""
        count, kept = self._cut_at(start)
        seconds = sum(map(self._begins_second, range(count, len(self.stretches))))
        if count:
            del self.stretches[count - 1].marks[kept:]
        del self.stretches[count:]
        self._orders, self._seconds = self._orders - orders, self._seconds - seconds

    def _cut_at(self, start: int) -> tuple[int, int]:
        """How many stretches begin below `start`, and the bytes that the last of those may keep."""
        count = len(self.stretches)
        while count and start <= self.stretches[count - 1].first:
            count -= 1
        return count, (start - self.stretches[count - 1].first) * MARK_BYTES if count else 0

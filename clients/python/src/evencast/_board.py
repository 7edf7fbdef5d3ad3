"""The memory in which a writer and its understudy share the turns that the tape has yet to show.

The writer's thread can stick at any line, so the understudy never waits for it.
"""

import mmap
import struct
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from ._pending import RENEWAL, Pending

# The places of the shared numbers. The understudy writes the last four, and the writer the rest.
_AWAKE_NS, _ENDPOINT, _NUMBER, _NEXT_BLOCK, _SETTLED, _HEAD, _TAIL, _SWITCH_US = range(8)
_WANTED, _RUN, _RENEWED, _UNDERSTUDY_AWAKE_NS = range(8, 12)
_NUMBERS_BYTES = 96
# The writer's turns lie in a ring, from `_HEAD` to `_TAIL`. Its last eighth is kept for renewals.
_RING_BYTES = 8 << 20
BOARD_BYTES = _NUMBERS_BYTES + _RING_BYTES
# A turn's number, id and expiry, then its order's deadline, staleness and length. The order's bytes follow.
_RECORD = struct.Struct("<Q16sQddH")
_LONGEST_CLAIM_S = 1.0


@dataclass(slots=True)
class OpenTurn:
    id: int
    expires_ns: int | None = None
    # None for a renewal, and for an order whose timeout is over. Both are sent empty.
    order: Pending | None = None


class _Side:
    def __init__(self, memory: mmap.mmap) -> None:
        self._numbers = memoryview(memory)[:_NUMBERS_BYTES].cast("Q")
        self._ring = memoryview(memory)[_NUMBERS_BYTES:]
        # Taking any lock keeps the processor from moving a read or a write past it.
        self._fence = threading.Lock()

    def _get(self, place: int) -> int:
        with self._fence:
            return self._numbers[place]

    def _set(self, place: int, value: int) -> None:
        with self._fence:
            self._numbers[place] = value


class WritersSide(_Side):
    def __init__(self, memory: mmap.mmap, end_understudy: Callable[[], None]) -> None:
        super().__init__(memory)
        self._end_understudy = end_understudy
        # The number of each turn in the ring, and where it ends.
        self._ends: deque[tuple[int, int]] = deque()
        # Those of its claims in the ring that failed.
        self._lost: set[int] = set()

    def understudy_idle_s(self) -> float:
        return (time.monotonic_ns() - self._get(_UNDERSTUDY_AWAKE_NS)) / 1e9

    def hand_on(self) -> list[int]:
        """Readies it for a new understudy, and returns the open turns that earlier ones took for renewals."""
        self._set(_WANTED, 0)
        own = {number for number, _ in self._ends} - self._lost
        return [it for it in range(self._get(_SETTLED) + 1, self._get(_RENEWED) + 1) if it not in own]

    def note_endpoint(self, place: int) -> None:
        self._set(_ENDPOINT, place)

    def note_awake(self, number: int | None, settled: int, next_block: int) -> None:
        """With no number, the writer has no lease to renew."""
        self._set(_SETTLED, settled)
        head = self._numbers[_HEAD]
        while self._ends and self._ends[0][0] <= settled:
            turn, head = self._ends.popleft()
            self._lost.discard(turn)
        self._set(_HEAD, head)
        self._set(_NEXT_BLOCK, next_block)
        self._set(_SWITCH_US, min(round(sys.getswitchinterval() * 1e6), 1 << 62))
        self._set(_AWAKE_NS, time.monotonic_ns())
        self._set(_NUMBER, 0 if number is None else number + 1)

    def has_room(self) -> bool:
        return self._numbers[_TAIL] - self._numbers[_HEAD] < _RING_BYTES // 8 * 7

    def theirs(self, number: int) -> OpenTurn | None:
        return OpenTurn(RENEWAL) if number <= self._get(_RENEWED) else None

    def claim(self, number: int, turn: OpenTurn) -> bool:
        """False if the understudy has got that number first, or the ring is full."""
        order, numbers, fence = turn.order, self._numbers, self._fence
        data, deadline, stale_at = (order._data, order._deadline, order._stale_at()) if order else (b"", 0, 0)
        record = (
            _RECORD.pack(number, turn.id.to_bytes(16), turn.expires_ns or 0, deadline, stale_at, len(data))
            + data
        )
        at, tail = numbers[_TAIL] % _RING_BYTES, numbers[_TAIL] + len(record)
        if tail - numbers[_HEAD] > _RING_BYTES:
            return False
        self._ends.append((number, tail))
        with fence:
            if (fits := _RING_BYTES - at) < len(record):
                self._ring[at:], at, record = record[:fits], 0, record[fits:]
            self._ring[at : at + len(record)] = record
        with fence:
            numbers[_TAIL] = tail
        with fence:
            is_wanted = numbers[_WANTED] == number
        if is_wanted:
            self._await_understudy(number)
        with fence:
            if numbers[_RENEWED] < number:
                return True
        # Its latest renewals are `_RUN` to `_RENEWED`. It may have sent this turn, and gone on after it.
        if not (is_won := number < self._get(_RUN)):
            self._lost.add(number)
        return is_won

    def _await_understudy(self, number: int) -> None:
        """It wants that turn too, and is about to see whether the writer's record came first."""
        began = time.monotonic()
        while (now := time.monotonic()) and self._get(_WANTED) == number:
            if now > began + _LONGEST_CLAIM_S:
                return self._end_understudy()


class UnderstudysSide(_Side):
    def __init__(self, memory: mmap.mmap, renewed: Iterable[int] = ()) -> None:
        super().__init__(memory)
        # The ring may hold the writer's failed claim to one of these.
        self._renewed = set(renewed)
        self._unread = 0
        self._read: dict[int, OpenTurn] = {}

    def note_awake(self) -> None:
        self._set(_UNDERSTUDY_AWAKE_NS, time.monotonic_ns())

    def switch_interval_s(self) -> float:
        """How long the writer's thread may sleep while it waits for the interpreter's lock."""
        return self._get(_SWITCH_US) / 1e6

    def idle_s(self) -> float:
        """How long a writer that has a lease has not run."""
        return (time.monotonic_ns() - self._get(_AWAKE_NS)) / 1e9 if self._get(_NUMBER) else 0.0

    def endpoint(self) -> int:
        return self._get(_ENDPOINT)

    def take_over(self) -> tuple[int, int, int]:
        """The writer's number, a block from which to read on, and the last turn that the tape has shown."""
        number, next_block, settled = self._get(_NUMBER) - 1, self._get(_NEXT_BLOCK), self._get(_SETTLED)
        self._renewed, self._unread, self._read = {it for it in self._renewed if it > settled}, 0, {}
        return number, next_block, settled

    def has_room(self) -> bool:
        return False

    def theirs(self, number: int) -> OpenTurn | None:
        if number in self._renewed:
            return OpenTurn(RENEWAL)
        if self._unread < (tail := self._get(_TAIL)):
            self._read_to(tail)
        return self._read.get(number)

    def claim(self, number: int, turn: OpenTurn) -> bool:
        self._set(_WANTED, number)
        if is_free := not self.theirs(number) and self._get(_SETTLED) < number:
            self._renewed.add(number)
            if number != self._get(_RENEWED) + 1:
                self._set(_RUN, number)
            self._set(_RENEWED, number)
        self._set(_WANTED, 0)
        return is_free

    def _read_to(self, tail: int) -> None:
        start = min(max(self._unread, self._get(_HEAD)), tail)
        with self._fence:
            copy = bytes(self._ring[start % _RING_BYTES :][: tail - start])
            copy += self._ring[: tail - start - len(copy)]
        # The writer may have woken meanwhile, and written over turns that are settled.
        at, self._unread = max(self._get(_HEAD) - start, 0), tail
        while at < len(copy):
            number, id, expires_ns, deadline, stale_at, length = _RECORD.unpack_from(copy, at)
            at += _RECORD.size + length
            turn = self._read[number] = OpenTurn(int.from_bytes(id), expires_ns or None)
            if turn.id != RENEWAL:
                data = copy[at - length : at]
                turn.order = Pending(
                    turn.id, data, is_retry=False, now=0.0, timeout_s=deadline, expires_in_s=stale_at
                )

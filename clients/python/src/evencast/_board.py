"""The memory in which a writer and its understudy share the turns that the tape has yet to show.

The writer's thread can stick at any line, so the understudy never waits for it.
The writer claims a **run** of turns at once, and loses all of it if the understudy has taken its first.
"""

import mmap
import struct
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from ._pending import RENEWAL, Pending

# The places of the shared numbers. The understudy writes the last four, and the writer the rest.
_AWAKE_NS, _ENDPOINT, _NUMBER, _NEXT_BLOCK, _SETTLED, _HEAD, _TAIL, _SWITCH_US = range(8)
_WANTED, _RENEWING_FROM, _RENEWED, _UNDERSTUDY_AWAKE_NS = range(8, 12)
_NUMBERS_BYTES = 96
# The writer's turns lie in a ring, from `_HEAD` to `_TAIL`. Its last eighth is kept for renewals.
_RING_BYTES = 8 << 20
BOARD_BYTES = _NUMBERS_BYTES + _RING_BYTES
# Whether a run stands, its first turn's number, and the length of its turns, which follow.
_RUN_HEAD = struct.Struct("<?QI")
# A turn's id and expiry, then its order's deadline, staleness and length. The order's bytes follow.
_RECORD = struct.Struct("<16sQddH")
# The longest run takes a quarter of what is kept for renewals.
MOST_IN_A_RUN = 64
_LONGEST_CLAIM_S = 1.0


@dataclass(slots=True)
class OpenTurn:
    id: int
    expires_ns: int | None = None
    # None for a renewal, and for an order whose timeout is over. Both are sent empty.
    order: Pending | None = None


def _encode(turn: OpenTurn) -> bytes:
    if not (order := turn.order):
        return _RECORD.pack(turn.id.to_bytes(16), 0, 0, 0, 0)
    id, data = turn.id.to_bytes(16), order._data
    return _RECORD.pack(id, turn.expires_ns or 0, order._deadline, order._stale_at(), len(data)) + data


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
        # The turns that each run in the ring has won, and where it ends.
        self._ends: deque[tuple[range, int]] = deque()

    def understudy_idle_s(self) -> float:
        return (time.monotonic_ns() - self._get(_UNDERSTUDY_AWAKE_NS)) / 1e9

    def hand_on(self) -> list[int]:
        """Readies it for a new understudy, and returns the open turns that earlier ones took for renewals."""
        self._set(_WANTED, 0)
        own = {number for numbers, _ in self._ends for number in numbers}
        return [it for it in range(self._get(_SETTLED) + 1, self._get(_RENEWED) + 1) if it not in own]

    def note_endpoint(self, place: int) -> None:
        self._set(_ENDPOINT, place)

    def note_awake(self, number: int | None, settled: int, next_block: int) -> None:
        """With no number, the writer has no lease to renew."""
        self._set(_SETTLED, settled)
        head = self._numbers[_HEAD]
        while self._ends and self._ends[0][0].stop <= settled + 1:
            _, head = self._ends.popleft()
        self._set(_HEAD, head)
        self._set(_NEXT_BLOCK, next_block)
        self._set(_SWITCH_US, min(round(sys.getswitchinterval() * 1e6), 1 << 62))
        self._set(_AWAKE_NS, time.monotonic_ns())
        self._set(_NUMBER, 0 if number is None else number + 1)

    def has_room(self) -> bool:
        return self._numbers[_TAIL] - self._numbers[_HEAD] < _RING_BYTES // 8 * 7

    def theirs(self, number: int) -> OpenTurn | None:
        return OpenTurn(RENEWAL) if number <= self._get(_RENEWED) else None

    def claim(self, first: int, run: list[OpenTurn]) -> bool:
        """False if the understudy has got the first number first, or the ring is full."""
        body = b"".join(map(_encode, run))
        record, start = _RUN_HEAD.pack(True, first, len(body)) + body, self._numbers[_TAIL]
        if (tail := start + len(record)) - self._numbers[_HEAD] > _RING_BYTES:
            return False
        at = start % _RING_BYTES
        fits = min(len(record), _RING_BYTES - at)
        with self._fence:
            self._ring[at : at + fits], self._ring[: len(record) - fits] = record[:fits], record[fits:]
        self._set(_TAIL, tail)
        self._await_understudy(first)
        # Its latest renewals are `_RENEWING_FROM` to `_RENEWED`. They may come after this run.
        if not (is_won := self._get(_RENEWED) < first or first < self._get(_RENEWING_FROM)):
            # The understudy knows that by the first number, but only until that turn is settled.
            with self._fence:
                self._ring[at] = False
        self._ends.append((range(first, first + len(run) * is_won), tail))
        return is_won

    def _await_understudy(self, number: int) -> None:
        """If it wants that turn too, it is about to see whether the writer's record came first."""
        began = time.monotonic()
        while (now := time.monotonic()) and self._get(_WANTED) == number:
            if now > began + _LONGEST_CLAIM_S:
                return self._end_understudy()


class UnderstudysSide(_Side):
    def __init__(self, memory: mmap.mmap, renewed: Iterable[int] = ()) -> None:
        super().__init__(memory)
        # The ring may hold the writer's failed claim to a run that begins with one of these.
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

    def claim(self, number: int, run: list[OpenTurn]) -> bool:
        """Its runs have one renewal."""
        self._set(_WANTED, number)
        if is_free := not self.theirs(number) and self._get(_SETTLED) < number:
            self._renewed.add(number)
            if number != self._get(_RENEWED) + 1:
                self._set(_RENEWING_FROM, number)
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
            stands, first, length = _RUN_HEAD.unpack_from(copy, at)
            at += _RUN_HEAD.size + length
            if stands and first not in self._renewed:
                self._read.update(enumerate(_decode(copy[at - length : at]), first))


def _decode(run: bytes) -> Iterator[OpenTurn]:
    at = 0
    while at < len(run):
        id, expires_ns, deadline, stale_at, length = _RECORD.unpack_from(run, at)
        at += _RECORD.size + length
        turn = OpenTurn(int.from_bytes(id), expires_ns or None)
        if turn.id != RENEWAL:
            data = run[at - length : at]
            turn.order = Pending(
                turn.id, data, is_retry=False, now=0.0, timeout_s=deadline, expires_in_s=stale_at
            )
        yield turn

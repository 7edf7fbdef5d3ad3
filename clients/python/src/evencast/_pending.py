"""A submitted order, as its caller sees it."""

import math
import os
import threading
from collections.abc import Generator, Iterable
from enum import Enum, auto
from typing import Any, Protocol

from ._errors import EvencastError, NotSent, OutcomeUnknown, Refused
from ._events import Refusal

# The last 32 bits of an id that a library chose. The 32 before them are the Unix seconds of its making.
ID_TAG = 0xEC1D_7411
# One that names its node has 56 random bits, `ec`, the seconds, `ec1e`, and the node in its last 16 bits.
NAMING_TAG = 0xEC_0000_0000_EC1E_0000
_NAMING_MASK = 0xFF_0000_0000_FFFF_0000
# The id of a turn that only renews the lease.
RENEWAL = 0xEC1D_7412_EC1D_7412
# The last 40 bits of the id of a writer's order. The 24 before them are the writer's mark.
MARKED = 0x13_EC1D_7412


def first_node(id: int) -> int | None:
    """The node that a library made the id for, if it tells. No other may publish a retry."""
    return id & 0xFFFF if id & _NAMING_MASK == NAMING_TAG else None


def tells_its_age(id: int) -> bool:
    """False for an id that the trader chose."""
    return id & _NAMING_MASK == NAMING_TAG or id & 0xFFFF_FFFF == ID_TAG


def writers_mark(id: int) -> int:
    """It tells a writer from any other of its name and number. It is 0 for a writer that has none."""
    return id >> 40 & 0xFF_FFFF if id % 2**40 == MARKED else 0


class State(Enum):
    WAITING = auto()
    IN_FLIGHT = auto()
    ACCEPTED = auto()
    DONE = auto()


# Python 3.11 takes as long to find an enum's member as to call a function.
WAITING, IN_FLIGHT, ACCEPTED, DONE = State


def given_up(orders: "Iterable[Pending]", now: float) -> "list[Pending]":
    """Tens of thousands may be open, so it calls nothing for one that is fresh."""
    stale = [it for it in orders if not now < it._deadline or not now < it._submitted + it._expires_in_s]
    return [it for it in stale if it._is_given_up(now)]


def shut_gate() -> threading.Lock:
    """Any number of callers wait for it to open by entering it. Unlike an `Event`, it runs no Python while
    it is held, so a signal's handler can never find it held by the code that it interrupted."""
    gate = threading.Lock()
    gate.acquire()
    return gate


class Gate(Protocol):
    def release(self) -> None: ...


class Pending:
    """A submitted order. Each wait raises an `EvencastError` if it fails."""

    __slots__ = (
        "_age_s",
        "_data",
        "_deadline",
        "_error",
        "_expires_in_s",
        "_gates",
        "_has_own_id",
        "_is_in_doubt",
        "_is_retry",
        "_knows_age",
        "_node",
        "_process",
        "_refusal",
        "_sequence",
        "_state",
        "_submitted",
        "_submitted_at",
        "_turn",
        "_twins",
        "id",
        "publisher",
    )

    def __init__(
        self,
        id: int,
        data: bytes,
        is_retry: bool,
        now: float,
        timeout_s: float,
        age_s: float | None = None,
        wall: float = 0.0,
        expires_in_s: float = math.inf,
        process: int = 0,
        node: int | None = None,
    ) -> None:
        self.id = id
        # The node whose sequence number it has.
        self.publisher: int | None = None
        self._data = data
        # The trader chose it, so it does not tell its age.
        self._has_own_id = not tells_its_age(id)
        # Where the first attempt went, if that is known. Until it is sent, the node that its id names.
        self._node = node
        # Whatever the node has under this id is this order, however old that is.
        self._is_retry = is_retry
        # An attempt other than the one in flight may have published the order.
        self._is_in_doubt = is_retry
        self._submitted = now
        # By the wall clock, and read second.
        self._submitted_at = wall
        self._deadline = now + timeout_s
        self._expires_in_s = expires_in_s
        # How long before its submission the first attempt was, as far as is known.
        self._age_s = age_s or 0.0
        # The first attempt is known to be no older than that.
        self._knows_age = not is_retry or age_s is not None
        self._process = process or os.getpid()
        self._turn = 0
        self._state = WAITING
        self._refusal: Refusal | None = None
        self._sequence: int | None = None
        self._error: EvencastError | None = None
        # Later submissions of its id and bytes, which share its fate.
        self._twins: tuple[Pending, ...] = ()
        # One for each caller that waits for its state to change.
        self._gates: list[Gate] = []

    def done(self) -> bool:
        """Whether `confirmed` would return or raise at once."""
        return self._state is DONE or self._process != os.getpid()

    def accepted(self) -> int:
        """Waits until the order is on the node's own disk, and returns its sequence number."""
        while self._sequence is None and not self.done():
            self._gates.append(gate := shut_gate())
            if self._sequence is None and not self.done():
                gate.acquire()
        return self.confirmed() if self._sequence is None else self._sequence

    def confirmed(self) -> int:
        """Waits until it is on the tape, and so outlives the node's disk, and returns its number."""
        while self._state is not DONE and not self.done():
            self._gates.append(gate := shut_gate())
            if not self.done():
                gate.acquire()
        if self._state is not DONE:
            # Only the process that submitted it hears the answer.
            raise OutcomeUnknown(self.id, None)
        if self._error:
            raise self._error
        assert self._sequence is not None
        return self._sequence

    def __await__(self) -> Generator[Any, None, int]:
        """As `confirmed`. Cancelling the wait does not take the order back."""
        # Importing asyncio takes long, and a program that comes here has done so.
        from ._asyncio import until

        yield from until(self.done, self._gates).__await__()
        return self.confirmed()

    def _is_unsent(self) -> bool:
        return self._state is WAITING and not self._is_in_doubt

    def _is_drawn_for_another_than(self, node: int) -> bool:
        """It must not be sent to `node`, since the node that its id names would publish a retry of it."""
        return self._node not in (node, None) and self._node == first_node(self.id) and self._is_unsent()

    def _stale_at(self) -> float:
        expiry = self._submitted + self._expires_in_s
        return expiry if expiry < self._deadline else self._deadline

    def _count_sleep(self, now: float, wall: float) -> None:
        """The monotonic clock stops while a host is suspended, and the wall clock does not."""
        if (slept_s := (wall - self._submitted_at) - (now - self._submitted)) > 0:
            self._submitted, self._deadline = self._submitted - slept_s, self._deadline - slept_s

    def _is_given_up(self, now: float) -> bool:
        return not now < (self._stale_at() if self._is_unsent() else self._deadline)

    def _failure(self, cause: str | None = None) -> EvencastError:
        """Why it ends, if it is given up now."""
        if not self._is_unsent():
            return OutcomeUnknown(self.id, self._refusal)
        return (
            Refused(self._refusal)
            if self._refusal
            else NotSent(cause or "the node could not be reached, or the order went stale first")
        )

    def _accept(self, publisher: int, sequence: int) -> None:
        self.publisher = publisher
        self._sequence = sequence
        self._state = ACCEPTED
        while self._gates:
            self._gates.pop().release()
        for twin in self._twins:
            twin._accept(publisher, sequence)

    def _finish(self, error: EvencastError | None) -> None:
        self._error = error
        self._state = DONE
        while self._gates:
            self._gates.pop().release()
        for twin in self._twins:
            twin._finish(error)

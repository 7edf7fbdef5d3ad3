"""What a subscriber is told. An enum's members are in the order of their codes on the wire."""

from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import TypeAlias

from ._conditions import Opening, Turn


class Arrival(StrEnum):
    """How an order reached the subscriber."""

    ON_TIME = auto()
    LATE = auto()
    REPAIRED = auto()
    REPLAYED = auto()


class Fairness(StrEnum):
    """Whether the node's own orders land everywhere at once."""

    SURVEYING = auto()
    FAIR = auto()
    DEGRADED = auto()


class Refusal(StrEnum):
    """Why a node will not take an order."""

    TOO_LARGE = auto()
    ID_REUSED = auto()
    CATCHING_UP = auto()
    SURVEYING = auto()
    CUT_OFF = auto()
    OVERLOADED = auto()
    OVER_RATE = auto()
    DISK = auto()
    BARRED = auto()
    OLD_ID = auto()
    EXPIRED = auto()
    OUT_OF_TURN = auto()
    FORBIDDEN = auto()
    READ_ONLY = auto()


# Not frozen, because that would treble the cost of making one.
@dataclass(slots=True)
class Order:
    """`instant_ns` is by the publisher's clock and `arrived_ns` by this node's, since the Unix epoch.

    A `repeat` was shown before: it was abandoned and now stands again, or its writer has sent it again. A
    program passes over it, unless it undid the first at `Abandoned`.
    """

    publisher: int
    sequence: int
    id: int
    instant_ns: int
    arrived_ns: int
    arrival: Arrival
    data: bytes
    repeat: bool = False
    # The first 16 bytes of the hash of its batch. A node of release 0.3.0 or earlier gives none.
    batch: bytes | None = None
    # Its instant, or its arrival at the node, is after its expiry. The tape has the last word.
    expired: bool = False
    expires_ns: int | None = None
    # Only the tape says whether a writer's order counts.
    writer: Turn | Opening | None = None
    # For a writer's order, its publisher's firm at its instant. None if the node cannot tell.
    firm: int | None = None
    # The writer's orders may have come under these firms too, since the roster has changed.
    other_firms: tuple[int, ...] = field(default=(), repr=False, compare=False)


@dataclass(frozen=True)
class Live:
    """The replay is over: later orders are handed over as they arrive."""


@dataclass(frozen=True)
class Gap:
    """You may lack the publisher's orders numbered from `start` up to `end`, as when past retention.

    It can cover orders that you have read unconfirmed. Only the tape says whether those count.
    """

    publisher: int
    start: int
    end: int


@dataclass(frozen=True)
class Restart:
    """The publisher opened a new epoch, and its numbers jump to `next`. Nothing is missing."""

    publisher: int
    next: int


@dataclass(frozen=True)
class Abandoned:
    """These unconfirmed orders will never count: their publisher lost its disk, left or was barred."""

    publisher: int
    start: int
    end: int


@dataclass(frozen=True)
class Superseded:
    """The publisher gave up these copies of a writer's orders, but each stands through another node.

    It comes in place of `Abandoned`, and a program undoes none of them.
    """

    publisher: int
    start: int
    end: int


@dataclass(frozen=True)
class Fork:
    """The publisher signed two batches for one place. If it `equivocated`, its key is barred."""

    publisher: int
    equivocated: bool
    proof: bytes


@dataclass(frozen=True)
class KeyReplaced:
    """From `next` on the publisher is a new holder, whom the signers installed in the roster so numbered."""

    publisher: int
    next: int
    roster: int


@dataclass(frozen=True)
class Ahead:
    """The node has only `reached` a number below the position `next`. Orders go on once it has caught up."""

    publisher: int
    next: int
    reached: int


@dataclass(frozen=True)
class Silent:
    """Nothing has come from the publisher for much longer than is usual for it."""

    publisher: int
    quiet_ms: int


@dataclass(frozen=True)
class Health:
    """The node's state, at the start of a connection and whenever it changes."""

    refusal: Refusal | None
    fairness: Fairness
    caught_up: bool
    cut_off: bool
    confirming: bool
    disk_ok: bool

    def _is_unfit(self) -> bool:
        """Whether another node would serve better. Load is no reason, since moving would only add to it."""
        return self.cut_off or self.refusal in (
            Refusal.CATCHING_UP,
            Refusal.SURVEYING,
            Refusal.DISK,
            Refusal.BARRED,
            Refusal.READ_ONLY,
        )


@dataclass(frozen=True)
class Heartbeat:
    """The node is there. It comes twice a second."""

    time_ns: int


@dataclass(frozen=True)
class Disconnected:
    """The connection ended, and the subscriber is reconnecting."""

    detail: str


Event: TypeAlias = (
    Order
    | Live
    | Gap
    | Restart
    | Abandoned
    | Superseded
    | Fork
    | KeyReplaced
    | Ahead
    | Silent
    | Health
    | Heartbeat
    | Disconnected
)

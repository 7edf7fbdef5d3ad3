"""What a node says to a reader of the tape."""

import struct
from dataclasses import dataclass, field
from typing import TypeAlias

from . import _conditions
from ._conditions import Opening, Turn, Void

KINDS = _TAPING, _BLOCK, _TOO_OLD, _STOPPED, _UNREADABLE = range(0x40, 0x45)

_BLOCK_HEAD = struct.Struct("<QQ32s32sI?I")
_ORDER_HEAD = struct.Struct("<HQ16sQQ?H")
_MARK = struct.Struct("<IBH")
_LAPSE = struct.Struct("<HQ")
_VOIDS = (None, *Void)


@dataclass(slots=True)
class TapeOrder:
    publisher: int
    sequence: int
    id: int
    instant_ns: int
    time_ns: int
    """Its time on the tape. That is its instant, unless it is late."""
    late: bool
    data: bytes
    void: Void | None = None
    """An engine must pass over an order that has this."""
    expires_ns: int | None = None
    writer: Turn | Opening | None = None
    firm: int | None = None
    """For a writer's order, the firm whose writer that is."""


@dataclass(frozen=True)
class Lapse:
    """A writer whose lease has run out. None of its later orders stands."""

    firm: int
    name: str
    number: int


@dataclass(slots=True)
class Block:
    number: int
    end_ns: int
    """The end of the time that it covers, by the venue's clock."""
    hash: str
    parent: str
    """The hash of the block before."""
    roster: int
    """The number of the roster in force for it."""
    orders: list[TapeOrder]
    lapsed: list[Lapse] = field(default_factory=list)
    """These came before the first of its orders."""


@dataclass(frozen=True)
class TapeStopped:
    """The node's last block ended this long ago. Too few clerks are running, or in reach."""

    lag_ms: int


@dataclass(frozen=True)
class Taping:
    next: int


@dataclass(frozen=True)
class Part:
    block: Block
    has_more: bool


@dataclass(frozen=True)
class Lacking:
    """No more blocks come. `first` is where the node's tape begins, or `None` if its disk is at fault."""

    first: int | None


TapeMessage: TypeAlias = Taping | Part | Lacking | TapeStopped


def decode(kind: int, body: bytes) -> TapeMessage:
    if kind != _BLOCK:
        (number,) = struct.unpack_from("<Q", body)
        if kind in (_TAPING, _STOPPED):
            return Taping(number) if kind == _TAPING else TapeStopped(number)
        return Lacking(number if kind == _TOO_OLD else None)
    number, end_ns, hash, parent, roster, has_more, count = _BLOCK_HEAD.unpack_from(body)
    orders, at = _decode_orders(body, _BLOCK_HEAD.size, count)
    lapsed, (count,), at = [], struct.unpack_from("<I", body, at), at + 4
    for _ in range(count):
        firm, writer = _LAPSE.unpack_from(body, at)
        name, at = _conditions.decode_name(body, at + _LAPSE.size)
        lapsed.append(Lapse(firm, name, writer))
    while at < len(body):
        place, void, firm = _MARK.unpack_from(body, at)
        order = orders[place]
        order.void = _VOIDS[void]
        order.expires_ns, order.writer, at = _conditions.decode(body, at + _MARK.size)
        order.firm = firm if order.writer else None
    if at > len(body):
        raise ValueError("a block is cut short")
    return Part(Block(number, end_ns, hash.hex(), parent.hex(), roster, orders, lapsed), has_more)


def _decode_orders(body: bytes, at: int, count: int) -> tuple[list[TapeOrder], int]:
    """Also gives where they end. A replay spends its time here, so it saves the call of `__init__`."""
    orders, new, from_bytes = [], object.__new__, int.from_bytes
    unpack, head_bytes = _ORDER_HEAD.unpack_from, _ORDER_HEAD.size
    for _ in range(count):
        it = new(TapeOrder)
        it.publisher, it.sequence, id, it.instant_ns, it.time_ns, it.late, length = unpack(body, at)
        start = at + head_bytes
        at = start + length
        it.id, it.data = from_bytes(id), body[start:at]
        it.void = it.expires_ns = it.firm = it.writer = None
        orders.append(it)
    return orders, at

"""What a node says to a reader of the tape."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache
from io import BytesIO
from itertools import chain
from typing import Any, TypeAlias

from . import _conditions
from ._conditions import Opening, Turn, Void
from ._members import MemberChange, Members

KINDS = _TAPING, _BLOCK, _TOO_OLD, _STOPPED, _UNREADABLE, _MEMBERS, _PIECE = (*range(0x40, 0x46), 0x53)

_BLOCK_HEAD = struct.Struct("<QQ32s32sI?I")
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
    """Its publisher's firm. A writer's order has the former one for 3 s after a change."""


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
    changes: list[MemberChange] | None = field(default_factory=list)
    """`None` from a node of an earlier release that cannot tell. Only writers' orders then have firms."""


@dataclass(slots=True)
class Columns:
    """A `Block` with a sequence for each field of its orders. A replay takes half the time this way."""

    number: int
    end_ns: int
    hash: str
    parent: str
    roster: int
    lapsed: list[Lapse]
    publisher: Sequence[int]
    sequence: Sequence[int]
    id_bytes: Sequence[bytes]
    """Each id, big-endian."""
    instant_ns: Sequence[int]
    time_ns: Sequence[int]
    late: Sequence[bool]
    data: Sequence[bytes]
    void: list[Void | None]
    expires_ns: list[int | None]
    writer: list[Turn | Opening | None]
    firm: list[int | None]
    changes: list[MemberChange] | None = None

    def completed(self, members: Members) -> "Columns":
        firm: list[int | None] = list(map(members.firms.get, self.publisher, self.publisher))
        if any(self.writer):
            firm = [plain if own is None else own for own, plain in zip(self.firm, firm, strict=True)]
        return replace(self, firm=firm, changes=members.changes)

    def block(self) -> Block:
        """A reader spends most of its time here, so it saves the calls of `__init__`."""
        orders: list[TapeOrder] = list(map(object.__new__, [TapeOrder] * len(self.data)))
        fields: list[Any] = [self.publisher, self.sequence, map(int.from_bytes, self.id_bytes)]
        fields += self.instant_ns, self.time_ns, self.late, self.data
        fields += self.void, self.expires_ns, self.writer, self.firm
        for it, row in zip(orders, zip(*fields, strict=True), strict=True):
            (
                it.publisher,
                it.sequence,
                it.id,
                it.instant_ns,
                it.time_ns,
                it.late,
                it.data,
                it.void,
                it.expires_ns,
                it.writer,
                it.firm,
            ) = row
        return Block(
            self.number, self.end_ns, self.hash, self.parent, self.roster, orders, self.lapsed, self.changes
        )


_LISTS = Columns.__slots__[Columns.__slots__.index("lapsed") : -1]


def joined(parts: list[Columns]) -> Columns:
    if len(parts) == 1:
        return parts[0]
    lists: dict[str, Any] = {name: list(chain(*(getattr(it, name) for it in parts))) for name in _LISTS}
    # Only the first part has the changes.
    return replace(parts[0], **lists)


@dataclass(frozen=True)
class TapeStopped:
    """The node's last block ended this long ago. Too few clerks are running, or in reach."""

    lag_ms: int


@dataclass(frozen=True)
class Taping:
    next: int


@dataclass(frozen=True)
class Part:
    columns: Columns
    has_more: bool


@dataclass(frozen=True)
class Lacking:
    """No more blocks come. `first` is where the node's tape begins, or `None` if its disk is at fault."""

    first: int | None


@dataclass(frozen=True)
class Piece:
    """Part of a snapshot."""

    has_more: bool
    data: bytes


TapeMessage: TypeAlias = Taping | Part | Members | Piece | Lacking | TapeStopped


def decode(kind: int, body: bytes) -> TapeMessage:
    if kind in (_MEMBERS, _PIECE):
        return Members.decode(body) if kind == _MEMBERS else Piece(bool(body[0]), body[1:])
    if kind != _BLOCK:
        (number,) = struct.unpack_from("<Q", body)
        if kind in (_TAPING, _STOPPED):
            return Taping(number) if kind == _TAPING else TapeStopped(number)
        return Lacking(number if kind == _TOO_OLD else None)
    number, end_ns, hash, parent, roster, has_more, count = _BLOCK_HEAD.unpack_from(body)
    (stream := BytesIO(body)).seek(_BLOCK_HEAD.size)

    def column(code: str) -> Sequence[Any]:
        return struct.unpack(layout := f"<{count}{code}", stream.read(struct.calcsize(layout)))

    it = Columns(
        *(number, end_ns, hash.hex(), parent.hex(), roster),
        lapsed=[],
        publisher=column("H"),
        sequence=column("Q"),
        id_bytes=list(map(stream.read, [16] * count)),
        instant_ns=column("Q"),
        time_ns=column("Q"),
        late=column("?"),
        data=list(map(stream.read, column("H"))),
        void=[None] * count,
        expires_ns=[None] * count,
        writer=[None] * count,
        firm=[None] * count,
    )
    (lapses,), at = struct.unpack("<I", stream.read(4)), stream.tell()
    for _ in range(lapses):
        firm, writer = _LAPSE.unpack_from(body, at)
        name, at = _conditions.decode_name(body, at + _LAPSE.size)
        it.lapsed.append(Lapse(firm, name, writer))
    size, expiries, writers = len(body), it.expires_ns, it.writer
    while at < size:
        (place, void, firm), start = _MARK.unpack_from(body, at), at + _MARK.size
        expiries[place], writers[place], at = _conditions.decode(body, start)
        if void:
            it.void[place] = _VOIDS[void]
        if writer := writers[place]:
            it.firm[place] = firm
        if isinstance(writer, Turn):
            at = _decode_like_turns(it, body, at, body[start], writer.name, expiries[place] is not None)
    if at > len(body):
        raise ValueError("a block is cut short")
    return Part(it, has_more)


@lru_cache(maxsize=64)
def _turn_mark(name: str, expires: bool) -> tuple[struct.Struct, bytes]:
    encoded = _conditions.encode_name(name)
    return struct.Struct(f"{_MARK.format}B{'Q' if expires else '0s'}{len(encoded)}sQQ"), encoded


def _decode_like_turns(it: Columns, body: bytes, at: int, flags: int, name: str, expires: bool) -> int:
    """Decodes the marks from `at` for as long as they are turns with these flags and this name, which have
    one layout. Returns where they end."""
    (layout, encoded), writers, firms = _turn_mark(name, expires), it.writer, it.firm
    size = layout.size
    marks = layout.iter_unpack(memoryview(body)[at : len(body) - (len(body) - at) % size])
    for place, void, firm, own_flags, expires_ns, own_name, number, turn in marks:
        if own_flags != flags or own_name != encoded:
            break
        writers[place], firms[place], at = Turn(name, number, turn), firm, at + size
        if expires:
            it.expires_ns[place] = expires_ns
        if void:
            it.void[place] = _VOIDS[void]
    return at

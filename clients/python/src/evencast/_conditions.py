"""What a publisher may sign with an order, so that the tape voids the order if it is stale or doubled."""

import struct
from dataclasses import dataclass
from enum import StrEnum, auto
from functools import lru_cache

_EXPIRES, _WRITES, _OPENS = 1, 2, 4
_TIME = struct.Struct("<Q")
_TURN = struct.Struct("<QQ")
_OPENING = struct.Struct("<QH?")


class Void(StrEnum):
    """Why an order that is on the tape does not count. They are in the order of their codes, from 1."""

    EXPIRED = auto()
    FENCED = auto()
    REPEAT = auto()
    OUT_OF_TURN = auto()
    TOO_MANY = auto()


@dataclass(slots=True)
class Turn:
    """An order's place among those of its writer. Turns count from 1."""

    name: str
    number: int
    turn: int


@dataclass(slots=True)
class Opening:
    """Takes a writer's name. If it stands, the number of its block is the new writer's number."""

    name: str
    since: int
    lease_ms: int
    standby: bool


@lru_cache(maxsize=64)
def encode_name(name: str) -> bytes:
    return bytes([len(name)]) + name.encode()


def decode_name(data: bytes, at: int) -> tuple[str, int]:
    end = at + 1 + data[at]
    return data[at + 1 : end].decode(), end


def encode(expires_ns: int | None, writer: Turn | Opening | None = None) -> bytes:
    flags, fields = (0, b"") if expires_ns is None else (_EXPIRES, _TIME.pack(expires_ns))
    if isinstance(writer, Turn):
        flags |= _WRITES
        fields += encode_name(writer.name) + _TURN.pack(writer.number, writer.turn)
    elif writer:
        flags |= _OPENS
        fields += encode_name(writer.name) + _OPENING.pack(writer.since, writer.lease_ms, writer.standby)
    return flags.to_bytes() + fields


def turns_head(name: str, number: int) -> bytes:
    """What the conditions of a writer's turns have before the turn's own number, if they have no expiry."""
    return encode(None, Turn(name, number, 0))[: -_TIME.size]


def decode(data: bytes, at: int) -> tuple[int | None, Turn | Opening | None, int]:
    """The expiry, the writer, and where the conditions end."""
    flags, at, expires_ns = data[at], at + 1, None
    if flags & _EXPIRES:
        expires_ns, at = _TIME.unpack_from(data, at)[0], at + _TIME.size
    if not (act := flags & ~_EXPIRES):
        return expires_ns, None, at
    name, at = decode_name(data, at)
    if act == _WRITES:
        number, turn = _TURN.unpack_from(data, at)
        return expires_ns, Turn(name, number, turn), at + _TURN.size
    if act == _OPENS:
        return expires_ns, Opening(name, *_OPENING.unpack_from(data, at)), at + _OPENING.size
    raise ValueError("an order has unknown conditions")

"""What a publisher may sign with an order, so that the tape voids the order if it goes stale."""

import struct
from enum import StrEnum, auto

_EXPIRES = 1
_TIME = struct.Struct("<Q")


class Void(StrEnum):
    """Why an order that is on the tape does not count. They are in the order of their codes, from 1."""

    EXPIRED = auto()


def encode(expires_ns: int | None) -> bytes:
    return b"" if expires_ns is None else bytes([_EXPIRES]) + _TIME.pack(expires_ns)


def decode(data: bytes, at: int) -> tuple[int | None, int]:
    """The expiry, and where the conditions end."""
    flags, at, expires_ns = data[at], at + 1, None
    if flags & ~_EXPIRES:
        raise ValueError("an order has unknown conditions")
    if flags & _EXPIRES:
        expires_ns, at = _TIME.unpack_from(data, at)[0], at + _TIME.size
    return expires_ns, at

"""Who is in the venue."""

import json
import struct
from dataclasses import dataclass
from enum import StrEnum, auto
from typing import Self


class ChangeKind(StrEnum):
    ADMITTED = auto()
    """Block 0 admits the founders."""
    REMOVED = auto()
    BARRED = auto()
    """It has signed two versions of a batch."""
    REKEYED = auto()
    """It has a new key, at its own request."""
    REVOKED = auto()
    """The signers have replaced its key, which may have been stolen."""
    REGROUPED = auto()
    """It has another firm."""


_KINDS = tuple(ChangeKind)
_CHANGE = struct.Struct("<HBH")
_FIRM = struct.Struct("<HH")


@dataclass(frozen=True)
class MemberChange:
    """What became of one member with a block. That block can still have its last orders."""

    member: int
    kind: ChangeKind
    firm: int


@dataclass(frozen=True)
class Members:
    """It comes before each part of a block."""

    changes: list[MemberChange]
    firms: dict[int, int]
    """By publisher, but for those that go by their own id."""

    @classmethod
    def decode(cls, body: bytes) -> Self:
        middle = 4 + _CHANGE.size * struct.unpack_from("<I", body)[0]
        end = middle + 4 + _FIRM.size * struct.unpack_from("<I", body, middle)[0]
        changes = [
            MemberChange(id, _KINDS[kind], firm) for id, kind, firm in _CHANGE.iter_unpack(body[4:middle])
        ]
        return cls(changes, dict(_FIRM.iter_unpack(body[middle + 4 : end])))


@dataclass(frozen=True)
class Seat:
    id: int
    firm: int
    keys: list[str]
    """In hex. A member has two while it changes its key."""


@dataclass(frozen=True)
class Membership:
    """What one roster says of the members. It is the same at every node."""

    number: int
    clerks: list[int]
    members: list[Seat]

    @classmethod
    def parse(cls, page: str) -> Self:
        it = json.loads(page)
        return cls(it["number"], it["clerks"], [Seat(m["id"], m["firm"], m["keys"]) for m in it["members"]])

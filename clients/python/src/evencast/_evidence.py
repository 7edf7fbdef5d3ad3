"""The signed batch behind an order: evidence that anyone can check with the venue file alone."""

import base64
import http.client
import os
import struct
from dataclasses import dataclass

from . import _conditions
from ._conditions import Opening, Turn
from ._connection import Endpoints, Target, get_page
from ._endpoints import most_telling
from ._errors import NoEvidence, Rejected
from ._in_force import read_keys
from ._members import Membership
from ._roster import KeyEnd
from ._signature import is_signed
from ._tls import CaFile

_HEADER = struct.Struct("<H8x32xQHQ")
_SIGNATURE_BYTES = 64
_ORDER = struct.Struct("<16sH")
# Set in an order's length if its conditions come before its bytes.
_CONDITIONAL = 1 << 15


@dataclass(frozen=True)
class SignedOrder:
    sequence: int
    id: int
    data: bytes
    expires_ns: int | None = None
    writer: Turn | Opening | None = None


@dataclass(frozen=True)
class Verified:
    """What a publisher has put its key to."""

    publisher: int
    key: str
    is_former_key: bool
    instant_ns: int
    orders: tuple[SignedOrder, ...]
    key_end: KeyEnd | None = None


class KeyEnded(NoEvidence):
    """The signature is sound. But whoever holds that key may have made it after the key's end."""

    def __init__(self, verified: Verified) -> None:
        super().__init__(
            "the key that signed the batch has ended, and a signature cannot show when it was made"
        )
        self.verified = verified


def fetch_batch(
    publisher: int,
    sequence: int,
    endpoint: Endpoints = None,
    *,
    credential: str | None = None,
    ca_file: CaFile = None,
) -> bytes:
    """Asks each node in turn for the batch that holds an order, exactly as its publisher signed it."""
    page = fetch_page(f"/v1/batch/{publisher:d}/{sequence:d}", Target(endpoint, credential, 0, ca_file))
    return base64.b64decode(page, validate=True)


def fetch_roster(
    number: int | None = None,
    endpoint: Endpoints = None,
    *,
    credential: str | None = None,
    ca_file: CaFile = None,
) -> Membership:
    """Asks each node in turn for the members of the roster with that number, or else of its newest."""
    path = "/v1/roster" if number is None else f"/v1/roster/{number:d}"
    return Membership.parse(fetch_page(path, Target(endpoint, credential, 0, ca_file)))


def fetch_page(path: str, target: Target) -> str:
    errors: list[Exception] = []
    for node in target.each():
        try:
            status, body = get_page(path, node.endpoint, target.credential, target.ca_file)
            if status == http.client.OK:
                return body
            errors.append(NoEvidence(body))
        except (OSError, Rejected, http.client.HTTPException) as error:
            errors.append(error)
    raise most_telling(errors)


def verify_batch(batch: bytes, venue_file: str | os.PathLike[str], *, roster: int | None = None) -> Verified:
    """Holds only if the key may still sign. It needs the extra `evencast[verify]`.

    If you have held the batch since an earlier roster was in force, pass that one's number as `roster`.
    """
    from blake3 import blake3

    body_at = _HEADER.size + _SIGNATURE_BYTES
    try:
        publisher, first, count, instant_ns = _HEADER.unpack_from(batch)
        orders = _read_orders(batch[body_at:], range(first, first + count))
    except (struct.error, IndexError, ValueError):
        raise NoEvidence("this is not a batch") from None
    keys = read_keys(venue_file)
    number = keys.number if roster is None else roster
    if not 0 <= number <= keys.number:
        raise NoEvidence(f"the venue file ends at roster {keys.number}")
    batch_hash = blake3(batch[: _HEADER.size] + blake3(batch[body_at:]).digest()).digest()
    digest, signature = blake3(keys.venue.encode(), key=batch_hash).digest(), batch[_HEADER.size : body_at]
    spans = (it for it in reversed(keys.spans) if it.member == publisher)
    span = next((it for it in spans if is_signed(it.key, signature, digest)), None)
    if span is None:
        raise NoEvidence(
            f"no key that this venue file has ever listed for member {publisher} has signed the batch"
        )
    is_former_key = span.end is not None and span.end.cause == "rotated"
    verified = Verified(publisher, span.key, is_former_key, instant_ns, orders, span.end)
    if span.first > number:
        raise NoEvidence(f"the key that signed the batch came only with roster {span.first}")
    # An end that no roster has numbered counts from the newest one.
    if span.end and min(span.end.roster, keys.number) <= number:
        raise KeyEnded(verified)
    return verified


def _read_orders(body: bytes, sequences: range) -> tuple[SignedOrder, ...]:
    orders, at = [], 0
    for sequence in sequences:
        id, length = _ORDER.unpack_from(body, at)
        at, expires_ns, writer = at + _ORDER.size, None, None
        if length & _CONDITIONAL:
            expires_ns, writer, at = _conditions.decode(body, at)
        length &= ~_CONDITIONAL
        at += length
        orders.append(
            SignedOrder(sequence, int.from_bytes(id, "little"), body[at - length : at], expires_ns, writer)
        )
    if at != len(body):
        raise struct.error
    return tuple(orders)

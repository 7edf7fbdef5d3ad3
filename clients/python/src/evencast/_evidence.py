"""The signed batch behind an order: evidence that anyone can check with the venue file alone."""

import base64
import http.client
import os
import struct
import tomllib
import unicodedata
from dataclasses import dataclass
from pathlib import Path

from ._connection import Target
from ._errors import EvencastError

_HEADER = struct.Struct("<H8x32xQHQ")
_SIGNATURE_BYTES = 64
_ORDER = struct.Struct("<16sH")
_TIMEOUT_S = 5.0


class NoEvidence(EvencastError):
    """The node does not hold the batch, or the batch does not verify."""


@dataclass(frozen=True)
class SignedOrder:
    sequence: int
    id: int
    data: bytes


@dataclass(frozen=True)
class Verified:
    """What a publisher has put its key to."""

    publisher: int
    key: str
    is_former_key: bool
    instant_ns: int
    orders: tuple[SignedOrder, ...]


def fetch_batch(
    publisher: int, sequence: int, endpoint: str | None = None, *, credential: str | None = None
) -> bytes:
    """Asks a node for the batch that holds an order, exactly as its publisher signed it."""
    connection = http.client.HTTPConnection("localhost")
    connection.sock = Target(endpoint, credential, _TIMEOUT_S).dial()
    try:
        headers = {"Authorization": f"Bearer {credential}"} if credential else {}
        connection.request("GET", f"/v1/batch/{publisher:d}/{sequence:d}", headers=headers)
        response = connection.getresponse()
        body = response.read().decode().strip()
    finally:
        connection.close()
    if response.status != http.client.OK:
        raise NoEvidence(body)
    return base64.b64decode(body, validate=True)


def verify_batch(batch: bytes, venue_file: str | os.PathLike[str]) -> Verified:
    """Asks no node. It needs the extra `evencast[verify]`."""
    from blake3 import blake3
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    body_at = _HEADER.size + _SIGNATURE_BYTES
    try:
        publisher, first, count, instant_ns = _HEADER.unpack_from(batch)
        orders = _read_orders(batch[body_at:], range(first, first + count))
    except struct.error:
        raise NoEvidence("this is not a batch") from None
    venue = tomllib.loads(Path(venue_file).read_text(encoding="utf-8-sig"))
    batch_hash = blake3(batch[: _HEADER.size] + blake3(batch[body_at:]).digest()).digest()
    digest = blake3(unicodedata.normalize("NFC", venue["name"]).encode(), key=batch_hash).digest()
    member: dict[str, list[str]] = next(
        (it for it in venue.get("member", []) if it["id"] == publisher), {"keys": []}
    )
    for key in member["keys"] + member.get("former_keys", []):
        try:
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(
                batch[_HEADER.size : body_at], digest
            )
        except InvalidSignature:
            continue
        return Verified(publisher, key, key not in member["keys"], instant_ns, orders)
    raise NoEvidence(f"no key that this venue file lists for member {publisher} has signed the batch")


def _read_orders(body: bytes, sequences: range) -> tuple[SignedOrder, ...]:
    orders, at = [], 0
    for sequence in sequences:
        id, length = _ORDER.unpack_from(body, at)
        at += _ORDER.size + length
        orders.append(SignedOrder(sequence, int.from_bytes(id, "little"), body[at - length : at]))
    if at != len(body):
        raise struct.error
    return tuple(orders)

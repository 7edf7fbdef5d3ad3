"""Signs batches with the false member's key. It needs the packages blake3 and cryptography."""

import glob
import struct
import time
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from false_frames import sized
from rig import confirm, need

COPY, REPAIR = b"\1", b"\x0a"


def hash_of(head, orders):
    return blake3(head + blake3(orders).digest()).digest()


def take_over():
    """The false member's key, and the end and the hash of its chain."""
    need(number := confirm(6, b"the last true order"), "an order of node 6"), time.sleep(1)
    tape = b"".join(Path(it).read_bytes() for it in glob.glob("data1/tape/*.tape"))
    last = tape[tape.index(b"the last true order") - 142 :][:161]
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path("6.key").read_text().split()[1]))
    return key, (number + 1, hash_of(last[:60], last[124:]))


def sign(key, previous, instant, count=0, jump=0):
    """A batch of so many empty orders, as a piece that lacks only its frame's tag, and its end and hash."""
    first = previous[0] + jump
    head = struct.pack("<HQ32sQHQ", 6, *previous, first, count, instant)
    orders = b"".join(struct.pack("<QQH", first + it, 0, 0) for it in range(count))
    hash_ = hash_of(head, orders)
    batch = head + key.sign(blake3(b"case", key=hash_).digest()) + orders
    return struct.pack("<HQHB", 6, first + count, len(batch), 0) + sized(batch), (first + count, hash_)

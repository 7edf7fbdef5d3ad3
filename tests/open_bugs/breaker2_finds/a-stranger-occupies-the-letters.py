#!/usr/bin/env python3
"""Bug 193.3: letters from a stranger must not keep a node from learning the rosters that it has missed.

Node 5 is away while the four others move to new addresses, so it needs letters to find them. A socket with
a key that is in no roster offers it a roster 20 times a second, and answers each question with one more
piece of junk. With CONTROL=1 those letters have wrong tags. It needs the packages blake3 and cryptography.

Not in CI: it has not had its 20 runs.
"""

import contextlib
import hashlib
import os
import re
import socket
import threading
import time
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
from rig import CONTROL, confirm, ec, end, found, need, ready, say, sh, start, status, stop

OTHERS, LIMIT_S, PIECE, PRIME = (1, 2, 3, 4), 60, 1150, 2**255 - 19


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def agree(seed, theirs):
    y = int.from_bytes(theirs, "little") & (2**255 - 1)
    point = ((1 + y) * pow(1 - y, -1, PRIME) % PRIME).to_bytes(32, "little")
    own = x25519.X25519PrivateKey.from_private_bytes(hashlib.sha512(seed).digest()[:32])
    return own.exchange(x25519.X25519PublicKey.from_public_bytes(point))


def write_letters():
    seed, link, offset, token = os.urandom(32), socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0, None
    key = ed25519.Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
    founding = bytes.fromhex(re.search(r'previous = "(\w+)"', Path("own.toml").read_text())[1])
    shared = agree(seed, bytes.fromhex(ec("pubkey", "5.key"))) + founding
    secret = blake3(shared, derive_key_context="evencast roster letter 1").digest()

    def send(token, note):
        text = (bytes([4, 0x43]) + key + token + note).ljust(112, b"\0")
        link.sendto(
            text + (bytes(16) if CONTROL else blake3(text, key=secret).digest(16)), ("127.0.1.5", 7400)
        )

    link.setblocking(False)
    while is_sending:
        send(bytes(8), b"\0" + varint(99) + bytes(33)), time.sleep(0.05)
        with contextlib.suppress(BlockingIOError):
            question = link.recv(2000)
            offset, token = offset * (token == question[34:42]), question[34:42]
            piece = question[43:44] + varint(offset) + varint(4 << 20) + varint(PIECE) + bytes(PIECE)
            send(token, b"\2" + piece)
            offset += PIECE


found(5), ec("venue", "clerks", *[f"n{n}" for n in OTHERS]), ec("venue", "found")
sh("cp venue.toml own.toml && sed -i s/venue.toml/own.toml/ 5.toml")
start(*OTHERS, 5), need(ready(*OTHERS, 5, limit=90) and confirm(5), "a first order"), stop(5, *OTHERS)
for n in OTHERS:
    ec("venue", "move", f"n{n}", f"127.0.1.{n + 10}:7400")
start(*OTHERS), need(ready(*OTHERS, limit=60) and confirm(1), "an order after the moves")
is_sending = True
threading.Thread(target=write_letters, daemon=True).start()
time.sleep(1), start(5)
began, is_back, health = time.time(), ready(5, limit=LIMIT_S), status(5)["health"]
say(f"after {time.time() - began:.1f} s, node 5 says {health}")
if not is_back:
    is_sending, began = False, time.time()
    need(ready(5, limit=60), "a return once the letters have ended")
    say(f"it was back {time.time() - began:.1f} s after the letters ended")
end(not is_back, "node 5 came back" if is_back else f"node 5 was kept out for {LIMIT_S} s")

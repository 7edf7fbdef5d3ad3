#!/usr/bin/env python3
"""Bug 12.5: an invalid frame between `terms` and `publish` wipes the terms, so a stale order is published.

A client sends valid terms whose deadline has passed, a second `subscribe`, which is `invalid`, and its order.
The order must be refused. In the control the `subscribe` is the connection's first.

Not in CI: its set-up has not had 20 runs.
"""

import socket
import struct
import time

import rig

HELLO, PUBLISH, SUBSCRIBE, TERMS, CONFIRMED, REFUSED = 0x01, 0x02, 0x03, 0x05, 0x21, 0x22


def frame(kind, body=b""):
    return struct.pack("<IB", len(body) + 1, kind) + body


rig.venue(3)
stream = socket.create_connection(("127.0.0.1", 7411), 10)
stream.sendall(b"\xecEVC" + frame(HELLO, b"\1\0") + (b"" if rig.CONTROL else frame(SUBSCRIBE)))
terms = frame(TERMS, struct.pack("<Q??", time.time_ns() - 60 * 10**9, False, False))
stream.sendall(terms + frame(SUBSCRIBE) + frame(PUBLISH, (1).to_bytes(16) + b"stale quote"))
answers, kind, stop_at = stream.makefile("rb"), None, time.time() + 10
while kind not in (CONFIRMED, REFUSED):
    rig.need(time.time() < stop_at, "the order got no answer")
    kind = answers.read(int.from_bytes(answers.read(4), "little"))[0]
outcome = "confirmed" if kind == CONFIRMED else "refused"
rig.end(kind == CONFIRMED, f"an order that came a minute after its deadline was {outcome}")

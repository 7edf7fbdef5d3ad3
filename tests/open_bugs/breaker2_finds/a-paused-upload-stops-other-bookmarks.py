#!/usr/bin/env python3
"""Bug 193.6: a subscriber that is paused while it sends its bookmark must not stop the others from resuming.

Two subscribers of a node that asks for no token each send a bookmark of 20 MiB, and the second is paused
just before its end. The first then tries to finish, and a third resumes from 100 KiB. With CONTROL=1 the
second closes its connection.

Not in CI: it has not had its 20 runs.
"""

import contextlib
import json
import struct
import time

from rig import CONTROL, WebLink, confirm, end, found, need, ready, say, start

PIECE, LIMIT_S = 500_000, 40


def write(link, message):
    text = json.dumps(message).encode()
    head = b"\x81\xff" + struct.pack(">Q", len(text)) if len(text) > 125 else bytes([0x81, 128 | len(text)])
    link.socket.settimeout(5), link.socket.sendall(head + bytes(4) + text)


def begin(size):
    """Sends all of a valid bookmark but its last byte. Spaces stand in for unconfirmed orders."""
    link, text = WebLink(1), '{"version":1,"venue":"case","cursor":{}' + " " * size
    for at in range(0, len(text), PIECE):
        write(link, {"type": "bookmark", "text": text[at : at + PIECE].ljust(70_000)})
    return link


def finish(link):
    write(link, {"type": "bookmark", "text": "}"}), write(link, {"type": "subscribe"})
    return link


def is_live(link, limit):
    return link.wait(lambda it: it[0] == "live", limit) is not None


found(1), start(1), need(ready(1, limit=60) and confirm(1), "a first order")
need(is_live(finish(begin(20 << 20)), 20), "a subscriber that is alone")
first, second = begin(20 << 20), begin(20 << 20)
time.sleep(1), CONTROL and second.socket.close()
others, began = [finish(first), finish(begin(100 << 10))], time.time()
live = [is_live(it, LIMIT_S / 2) for it in others]
say(f"after {time.time() - began:.1f} s, the others are live: {live}")
with contextlib.suppress(OSError):
    second.drain(), say("the paused one is still connected")
if not all(live):
    second.socket.close(), need(all(is_live(it, 10) for it in others), "a resumption once it has gone")
end(not all(live), "the other subscribers must resume")

#!/usr/bin/env python3
"""Bug 186.3: datagrams from anybody must not keep a node from learning the rosters that it has missed.

Not in CI: it has not had its 20 runs.

Node 5 is away while the four others move to new addresses, so it needs letters to find them. A socket with
no key sends it 2,000 datagrams of 128 bytes a second, which begin as a letter does. CONTROL=1 sends as many
that do not begin so.
"""

import os
import socket
import threading
import time

from rig import CONTROL, confirm, ec, end, found, need, ready, say, sh, start, status, stop

OTHERS, RATE = (1, 2, 3, 4), int(os.environ.get("RATE", 2000))


def send_junk():
    stranger, began, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time(), 0
    while is_sending:
        while sent < (time.time() - began) * RATE:
            stranger.sendto(bytes([4, 0x44 if CONTROL else 0x43]) + os.urandom(126), ("127.0.1.5", 7400))
            sent += 1
        time.sleep(0.002)


found(5), ec("venue", "clerks", *[f"n{n}" for n in OTHERS]), ec("venue", "found")
sh("cp venue.toml own.toml && sed -i s/venue.toml/own.toml/ 5.toml")
start(*OTHERS, 5), need(ready(*OTHERS, 5, limit=90) and confirm(5), "a first order"), stop(5, *OTHERS)
for n in OTHERS:
    ec("venue", "move", f"n{n}", f"127.0.1.{n + 10}:7400")
start(*OTHERS), need(ready(*OTHERS, limit=60) and confirm(1), "an order after the moves")
is_sending = True
threading.Thread(target=send_junk, daemon=True).start()
start(5)
began, is_back, health = time.time(), ready(5, limit=90), status(5)["health"]
say(f"after {time.time() - began:.1f} s, node 5 says {health}")
if not is_back:
    is_sending, began = False, time.time()
    need(ready(5, limit=60), "a return once the junk has ended")
    say(f"it was back {time.time() - began:.1f} s after the junk ended")
end(not is_back, "node 5 was kept out for 90 s" if not is_back else "node 5 came back")

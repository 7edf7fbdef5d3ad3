#!/usr/bin/env python3
"""Bug 81.12: a WebSocket message of the type `columns` can be over 1 MiB, which stops a stock client.

Any member's orders can cause it, if they have an expiry and bytes that JSON must escape, such as zeros.
The reader then fails at that block each time. It needs the package `websockets`, with its default limit.
CONTROL=1 reads the same blocks without `columns`.

Not in CI: the Python that runs these scripts there has no extra packages.
"""

import json
from pathlib import Path

import evencast
from traders import api, outcome, rig
from websockets import ConnectionClosed
from websockets.sync.client import unix_connect

rig.found(2)
# An auction puts the orders in one block, however busy the machine is.
file, ending = Path("venue.toml"), "\n# end of venue file"
file.write_text(file.read_text().replace(ending, "\n[tape]\nauction_ms = 500" + ending))
rig.start(1, 2)
rig.need(rig.ready(1, 2), "the nodes take orders")
publisher = evencast.Publisher(api(1))
orders = [publisher.submit(b"buy".ljust(4000, b"\0"), expires_in_s=20) for _ in range(100)]
rig.need(all(outcome(it) == "confirmed" for it in orders), "the orders are confirmed")

count = 0
with unix_connect("/run/w/2.sock", "ws://localhost/v1/stream") as stream:
    if not rig.CONTROL:
        stream.send('{"type":"columns"}')
    stream.send('{"type":"tape","from":0}')
    try:
        while count < len(orders):
            message = json.loads(stream.recv(10))
            count += len(message.get("orders", message.get("sequence", [])))
    except ConnectionClosed as error:
        rig.end(True, f"the reader stops after {count} orders: {error}")
    rig.end(False, f"the reader has all {count} orders")

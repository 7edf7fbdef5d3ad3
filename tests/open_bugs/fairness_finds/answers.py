"""A trader at node 2 answers each of node 1's orders at once, through its unchanged node."""

import itertools
import json
import subprocess
import time
from pathlib import Path

from rig import BIN

SENT, NUMBERS = {}, itertools.count()


def bid():
    SENT[number := next(NUMBERS)] = time.time()
    return b"bid%d" % number


def answer():
    subprocess.Popen(
        f"{BIN} subscribe --json --api unix:2.sock | sed -un 's/.*\"bid\\([0-9]*\\)\".*/answer\\1/p' |"
        f"{BIN} publish --api unix:2.sock >/dev/null 2>&1 &"
        f"{BIN} tape --from 0 --json --api unix:3.sock >tape",
        shell=True,
    )


def taped(since, to):
    """For each order of that time: when it was sent, its entry, and whether its answer is ahead."""
    blocks = [json.loads(it) for it in Path("tape").read_text().split("\n")[:-1] if '"text"' in it]
    orders = [order for block in blocks for order in block["orders"]]
    places = {order["text"]: place for place, order in enumerate(orders)}
    return [
        (sent, orders[places[f"bid{n}"]], places[f"answer{n}"] < places[f"bid{n}"])
        for n, sent in list(SENT.items())
        if since < sent < to and f"bid{n}" in places and f"answer{n}" in places
    ]

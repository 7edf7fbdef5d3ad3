#!/usr/bin/env python3
"""Bug 23.2: joiners that get the first part of an ended key's chain never ask the elders for the rest.

In a venue of five with no signers, node 1 confirms an order while node 5 is down, and stops. Seven members
are listed, member 1 is removed, and node 5 and the seven start. With SIGNED=1 the venue has a signer and four
founders, and nodes 2 and 3 are down for the first seconds of the joiners. CONTROL=1 keeps the last founder
up.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, confirm, ec, end, found, is_ready, kill, need, ready, shows, start, until

SIGNED = os.environ.get("SIGNED") == "1"
LAST = 4 if SIGNED else 5
FOUNDERS, JOINERS = range(2, LAST + 1), range(LAST + 1, LAST + 8)


def change(*words, is_last=True):
    ec("venue", *["propose"] * SIGNED, *words)
    if SIGNED and is_last:
        ec("venue", "sign", "--provider-asked", "--accept-late"), ec("venue", "submit")


found(LAST)
if SIGNED:
    ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
    change("founding")
start(1, *FOUNDERS), need(ready(1, *FOUNDERS) and confirm(1, b"first"), "node 1 confirms an order")
need(until(lambda: shows(LAST, b"first"), 10), "the last founder has it"), time.sleep(1)
CONTROL or kill(LAST)
need(confirm(1, b"confirmed"), "node 1 confirms another"), time.sleep(0.5), kill(1)
for n in JOINERS:
    change("add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"), is_last=n == JOINERS[-1])
    config = Path("1.toml").read_text().replace("1.key", f"{n}.key").replace("1.sock", f"{n}.sock")
    Path(f"{n}.toml").write_text(config.replace("data1", f"data{n}"))
change("remove", "n1"), time.sleep(4)

SIGNED and kill(2, 3)
start(*JOINERS, *[LAST] * (not CONTROL)), time.sleep(6)
SIGNED and start(2, 3)
time.sleep(float(os.environ.get("WAIT_S", 15)))
need(shows(2, b"confirmed"), "node 2 still has the order")
wrong = [n for n in [*FOUNDERS, *JOINERS] if is_ready(n) and not shows(n, b"confirmed")]
end(wrong, f"nodes that say caught_up and lack the confirmed order: {wrong}")

#!/usr/bin/env python3
"""Bug 12.3: a second signal makes `subscribe --cursor` save a cursor that is behind what its reader has read.

The command replays into `cat`, which keeps up. It gets two signals within a millisecond, as from a terminal
and a wrapper that passes Ctrl-C on, and then runs again. No order may come twice in 40 such stops. In the
control it gets one signal.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import subprocess
import time
from pathlib import Path

import rig

ORDERS, STOPS = 120_000, 40
rig.venue(3, orders_per_s=1_000_000)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
twice = []
for stop in range(STOPS):
    words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "cursor.json")
    with open("shown", "wb") as shown:
        reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=shown)
    command = rig.spawn(*words, stdout=reader.stdin, stderr=subprocess.DEVNULL)
    reader.stdin.close()
    while not Path("shown").stat().st_size:
        rig.need(command.poll() is None, "the command ended by itself")
        time.sleep(0.001)
    command.send_signal(signal.SIGINT)
    if not rig.CONTROL:
        time.sleep(0.0001 * (1 + stop % 5))
        command.send_signal(signal.SIGINT)
    rig.need(command.wait(20) == 0 and reader.wait(20) == 0, "the command failed")
    count = len(Path("shown").read_text().splitlines()) + len(rig.ec(*words, "--until-live").splitlines())
    twice += [count - ORDERS] * (count != ORDERS)
    Path("cursor.json").unlink()
rig.end(twice, f"{len(twice)} of {STOPS} stops repeated orders: {twice}")

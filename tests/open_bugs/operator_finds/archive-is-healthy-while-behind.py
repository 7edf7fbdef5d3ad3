#!/usr/bin/env python3
"""Bug 102.2: an archive that is far behind the tape must not say that it is healthy.

The clerks' clocks are an hour fast for 3 s, so the venue's time stays ahead. A new archive then catches up
over a slow link. With SLOW=1 only the archive's own clock is wrong. The control sets no clock.

Not in CI: it has not had its 20 runs.
"""

import os
import socket
import threading
import time
from contextlib import suppress

import evencast
from stage import ALL, CONTROL, api, end, open_venue, rig, run, says_it_is_well, start_archive


def carry(source, sink):
    with suppress(OSError):
        while chunk := source.recv(300):
            sink.sendall(chunk), time.sleep(0.1)


def relay(listener):
    while True:
        ends = listener.accept()[0], rig.dial(1, b"", None)
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=pair, daemon=True).start()


open_venue()
if not CONTROL and os.environ.get("SLOW"):
    rig.host("archive", clock=-3600)
elif not CONTROL:
    [rig.host(n, clock=3600) for n in ALL], time.sleep(3), [rig.host(n, clock=0) for n in ALL]
time.sleep(30)
listener = socket.create_server("/run/w/slow.sock", family=socket.AF_UNIX)
threading.Thread(target=relay, args=[listener], daemon=True).start()
start_archive("archive", "slow"), time.sleep(8)
is_well, said = says_it_is_well("archive"), run("status", "--api", api("archive")).stdout
start, now = evencast.Tape(api("archive", 2)).cursor, rig.status(2)["tape"]["next"]
rig.need(now - rig.status("archive")["next"] > 30, "an archive that is 15 s behind")
end(is_well, f"the tape is at block {now}, a reader from now starts at {start}, and `status` says:\n{said}")

#!/usr/bin/env python3
"""Bug 81.5: `publish --writer --rate` sends all the lines that have waited at once.

The command sends a file at 10 lines a second, and its link is down for 4 s. It then sends 40 lines together.
CONTROL=1 leaves out `--writer`.
"""

import time
from pathlib import Path

from traders import Link, command, rig, taped, thread, venue


def fail_for_a_while():
    rig.until(lambda: rig.shows(1, b"buy 0"), 30)
    link.nodes = ()
    link.cut()
    time.sleep(4)
    link.nodes = (1,)


venue()
link = Link(1)
Path("orders").write_text("".join(f"buy {n}\n" for n in range(60)))
thread(fail_for_a_while)
writer = [] if rig.CONTROL else ["--writer=desk", "--lease=30"]
with open("orders") as orders:
    done = command("publish", "--api", link.address, "--rate=10", *writer, stdin=orders)
rig.need(done.returncode == 0, f"every line is confirmed: {done.stderr}")
instants = [it.instant_ns for it in taped(2) if it.data.startswith(b"buy") and not it.void]
most = max(sum(first <= it < first + 10**9 for it in instants) for first in instants)
rig.end(most > 20, f"{most} lines were published in one second, under --rate 10")

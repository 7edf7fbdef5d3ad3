#!/usr/bin/env python3
"""Bug 203.4: one false clerk of four must not hold the tape back while it leads.

Not in CI: it needs a second build, with false-member.patch, which the variable FALSE names.

Clerk 4 waits half a second before each proposal. It pads its own reports with made-up rows, so that two
blocks make a proposal count as full, and the others never lose patience with it. It ignores clerk 3, which
only makes its unaltered choice of reports keep its own. CONTROL=1 leaves the padding out.
"""

import os
import time
from pathlib import Path

from false_members import confirmations, summary, venue
from rig import CONTROL, Link, block, end, need, new_id, nodes, say


def keep_busy():
    link = Link(1)
    while True:
        link.send(new_id(), b"other"), link.read(0.001), time.sleep(0.02)


def peak_mib(n):
    lines = Path(f"/proc/{nodes[n].pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) for it in lines if it.startswith("VmHWM")) // 1024


venue(0, false_clerks=(4,))
os.fork() or keep_busy()
before = confirmations(5, 3)
say("before:", summary(before)), need(before[-1] < 2, "a calm venue")
block([(3, 4)])
Path("false4/false-dawdle").write_text(os.environ.get("MS", "450") + "\n")
CONTROL or Path("false4/false-stuff").write_text("4 8200 0\n")
after = confirmations(5, int(os.environ.get("FOR", 60)), patience=5)
say("the honest clerks' peak memory is", [peak_mib(n) for n in (1, 2, 3)], "MiB")
end(after[-1] > 5, summary(after))

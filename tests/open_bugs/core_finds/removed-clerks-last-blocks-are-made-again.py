#!/usr/bin/env python3
"""Bug 38.5: a block that a member has shown is made again differently, once its clerks are removed.

Node 3 is the only clerk, and only member 1 gets its last blocks. Node 3 is removed, and node 1 loses its
disk. It must then show the same blocks as before. CONTROL=1 lets it keep its disk.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import CONTROL, admit, apart, block, ec, end, kill, need, ready, start, status, until, wipe

# isort: split
import evencast


def blocks(n):
    return status(n).get("tape", {}).get("next", 0)


def hashes(count):
    with evencast.Tape("unix:1.sock", start=0, silence_limit_s=60) as tape:
        return [it.hash for _, it in zip(range(count), tape, strict=False)]


ec("venue", "new", "case"), [admit(n) for n in (1, 2, 3)], ec("venue", "clerks", "n3"), start(1, 2, 3)
need(ready(1, 2, 3, limit=60) and until(lambda: blocks(2) > 3, 60), "blocks")
block(apart([2], [1, 3])), need(until(lambda: blocks(1) > blocks(2) + 3, 60), "blocks that node 2 lacks")
shown = hashes(blocks(1))
kill(1, 3), ec("venue", "clerks", "n1", "n2"), ec("venue", "remove", "n3"), time.sleep(2)
CONTROL or wipe(1)
block(), start(1), need(until(lambda: blocks(1) > len(shown) + 2, 90), "the tape goes on")
unlike = [number for number, (a, b) in enumerate(zip(shown, hashes(len(shown)), strict=True)) if a != b]
end(unlike, f"node 1 now shows other blocks under the numbers {unlike}")

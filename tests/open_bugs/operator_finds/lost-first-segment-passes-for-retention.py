#!/usr/bin/env python3
"""Bug 9.23: a log that lacks its oldest segment tells a gap, though every peer holds the orders.

The log is far below its retention, and seconds old. CONTROL=1 takes the second segment away instead.
"""

from pathlib import Path

from rig import CONTROL, api, end, found, need, replay, run_all, sh, status, stop, texts, until

found(4, signed=False)
sh("sed -i -E 's/^#? ?retention_mib.*/retention_mib = 16/' n*/node.toml")
run_all(1, 2, 3, 4)
sh(f"seq -f %01000g 3000 | $E publish --rate 2000 --api {api(1)} > /dev/null")
need(until(lambda: len(texts(replay(2))) == 3000, 10), "node 2 has every order")
stop(2)
segments = sorted(Path("n2/data/log").glob("*.log"))
need(len(segments) > 2, "three segments")
segments[1 if CONTROL else 0].unlink()
run_all(2)
has_all = until(lambda: len(texts(replay(2))) == 3000, 10)
events = replay(2)
gaps = sum(it["type"] == "gap" for it in events)
end(has_all, f"node 2 shows {len(texts(events))} of 3000 orders, with {gaps} gaps: {status(2)['health']}")

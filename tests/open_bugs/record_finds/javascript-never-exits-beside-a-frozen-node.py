#!/usr/bin/env python3
"""Bug 187.5: a JavaScript program that has left a frozen node does not exit after `close()`.

Node 1 is paused. The writer moves to node 2, has its order confirmed and is closed, and the program has
nothing more to do. With CONTROL=1 node 1 is killed instead.

Not in CI: it has not had 20 runs.
"""

from desk import javascript, open_venue, told, ws
from rig import CONTROL, end, kill, need, pause, until

WAIT_S = 45
SOURCE = """
const writer = await evencast.Writer.open("maker", given.urls, { leaseMs: 10000 });
tell("open"), await pause(1000);
await writer.submit("quote");
writer.close(), tell("closed");
"""

open_venue(6, clerks=(3, 4, 5, 6), firm=(1, 2))
told(program := javascript(SOURCE, urls=[ws(1), ws(2)]))
kill(1) if CONTROL else pause(1)
need(told(program) == "closed", "a failover")
end(not until(lambda: program.poll() is not None, WAIT_S), f"the program must exit within {WAIT_S} s")

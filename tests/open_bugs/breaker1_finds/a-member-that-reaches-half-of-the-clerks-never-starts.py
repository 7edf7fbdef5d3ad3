#!/usr/bin/env python3
"""Bug 192.4: a member that reaches just half of the clerks never takes an order after a start.

Of four clerks, one is down, and the path between another and member 5 loses everything. The member trades
all the same, until it is started again. Release 0.5.0 then trades again. With CONTROL=1 that path works.

Not in CI: it has not had 20 runs.
"""

import time

from rig import CONTROL, apart, block, confirm, end, kill, need, ready, say, start, status, stop
from stage import open_venue

open_venue(7, (1, 2, 3, 4))
kill(4), block([] if CONTROL else apart([5], [3])), time.sleep(3)
need(confirm(5, limit=20), "a member that trades through the fault")
stop(5), start(5)
ready(5, limit=45)
say("its health:", status(5)["health"])
number = confirm(5)
need(confirm(1), "a tape that goes on")
end(not number, f"after its start, the member's order is {'confirmed' if number else 'refused'}")

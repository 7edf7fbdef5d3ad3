#!/usr/bin/env python3
"""Bug 112.3: a longer route out of a publisher's site leaves an honest near member late.

Nobody lies, and there is no queue. The fifth link of node 1's way out becomes 10 ms longer each way.
CONTROL=1 leaves it as it was.

Not in CI: its control can fail on a very busy machine.
"""

import time

from rig import CONTROL, end
from routers import carry, delay, is_fair, lead, run_venue
from tenant import tenants_world

tenants_world()
carry()
run_venue(4)
time.sleep(10)
if not CONTROL:
    delay("core", "r1a", 11)
time.sleep(40)
rounds = [(lead(), is_fair()) for _ in range(10)]
late = sum(ms is not None and ms < -5 for ms, _ in rounds)
end(int(late >= 6), f"node 3's lead in ms, and whether node 1 said `fair`: {rounds}")

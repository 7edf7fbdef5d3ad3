#!/usr/bin/env python3
"""Bug 101.1: answers pass every order of a borrower whose clock is behind, and it says `fair`.

Node 1's clock falls 90 ms behind, and its chrony reports that truly. No other clock is wrong.
CONTROL=1 leaves the clock right.

Not in CI: on a very busy machine the lenders are seldom `fair`, so the set-up can fail.
"""

import os
import time
from pathlib import Path

from answers import answer, bid, taped
from clocks import set_clocks
from fleets import CLAIMS, SITES, flow, lend, regions, settle, start
from rig import CONTROL, ask, end, sh

# With -x, chronyd leaves the machine's clock alone, and goes on reporting the error that it finds.
CHRONYD = "/usr/sbin/chronyd -x -4 -u root -l /dev/null 'bindcmdaddress /'"


def set_clock(ahead_ms):
    set_clocks([1], ahead_ms)
    if os.path.exists("h1.pid"):
        os.kill(int(Path("h1.pid").read_text()), 15)
        while os.path.exists("h1.pid"):
            time.sleep(0.05)
    source = f"server 20.1.0.1 iburst minpoll 0 maxpoll 0 offset {-ahead_ms / 1e3}"
    sh(f"{CHRONYD} 'pidfile /run/w/h1.pid' 'port 0' '{source}'", "h1")


regions()
lend(eastern=(6, 7, 8))
sh(f"{CHRONYD} 'pidfile /run/w/g1.pid' 'cmdport 0' 'local stratum 1' 'allow 20.1.0.0/24'", "g1")
set_clock(0)
start(*SITES)
flow(range(2, 9), bid)
settle()
answer()
set_clock(0 if CONTROL else -90)
since = time.time() + 10
time.sleep(43)
orders = taped(since, since + 30)
if len(orders) < 200:
    end(2, f"only {len(orders)} orders were answered")
passed = [(sent, order) for sent, order, is_passed in orders if is_passed and not order.get("late")]
fair = sum({word for at, word in CLAIMS if abs(at - sent) < 0.4} == {"fair"} for sent, _ in passed)
print(ask(1, "posts"))
saw = f"answers passed {len(passed)} of {len(orders)} orders with no `late` mark, {fair} of them under `fair`"
end(int(len(passed) > 5), saw)

#!/usr/bin/env python3
"""Bug 4.11: a node that was away while all of its peers changed their keys cannot rejoin by itself.

Node 3 is stopped. Members 1 and 2 change their keys by the manual, and node 3 starts again. CONTROL=1
has only member 1 do so.
"""

from rig import CONTROL, await_roster, enact, end, found, is_ready, run_all, sh, start, status, stop, until

found(3)
run_all(1, 2, 3)
stop(3)
changers = [1] if CONTROL else [1, 2]
for n in changers:
    sh(f"cd n{n} && $E venue rekey")
enact(*(f"requests ../n{n}/n{n}-rekey.request" for n in changers))
await_roster(2, 1, 2)
for n in changers:
    sh(f"cd n{n} && $E venue rekey --finish")
    stop(n)
    start(n)
start(3)
is_back = until(lambda: is_ready(3), 25)
end(is_back, f"node 3 is back: {bool(is_back)}, with roster {status(3).get('roster_number')} of 2")

#!/usr/bin/env python3
"""removal_through_a_partition.py path/to/evencast: a short partition lets no removal through (204.2).

The signers try again, as the refusal tells them to. Meanwhile the node beside them loses its link to the old
members, which still run. CONTROL=1 leaves the partition out.

It takes two minutes.
"""

import time

from moving import OLD, ORDERS, await_the_removal, orders_on_the_tape, sign_the_removal, submit
from rig import CONTROL, apart, block, end, need, say, until

sign_the_removal(), need(not submit(), "a first refusal")
began = time.time()
CONTROL or block(apart([3], OLD))
is_taken = until(submit, 8)
block(), say(f"after {time.time() - began:.1f} s the removal is accepted:", bool(is_taken))
need(is_taken or until(submit, 200), "the removal"), await_the_removal(), time.sleep(20)
counts = orders_on_the_tape()
end(max(counts.values()) < ORDERS, f"of {ORDERS} confirmed orders, a reader from block 0 gets {counts}")

#!/usr/bin/env python3
"""Bug 15.7: a borrower's instant does not wait for its bodies, so in a burst they come after their key.

The borrower's link has 100 Mbit/s, and its setting says so. It gets 100 orders of 1 KB at once, five times.
Four lenders share a post in each of two towns. CONTROL=1 does not borrow.

Not in CI: its set-up has not had 20 runs.
"""

import statistics

import rig

rig.start_a_borrower(borrows=not rig.CONTROL)
fair = rig.publish_bursts(5, 5, 100)
late = statistics.median(map(abs, rig.leads(3, 2, "order")))
rig.end(int(late > 5), f"two peers read {late:.1f} ms apart; fair after {fair:.0%} of the bursts")

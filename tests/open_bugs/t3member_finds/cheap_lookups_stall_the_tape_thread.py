#!/usr/bin/env python3
"""Bug 213.2: one member's questions must not keep a node from confirming orders.

Not in CI: it needs a second build, with false-member.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

The false member sends node 5 7,000 questions a second, each for 290 batches that its blocks do not have.
CONTROL=1 asks as often for one such batch.
"""

from asking import ask_batches, judge
from rig import CONTROL

judge(lambda number, first: ask_batches(number, first, 60000, 1 if CONTROL else 290), 1000, times=7)

# 91.1: Longer auctions end the writers that are open (open)

A tester, a model, suspected it by reading. The developer, a model, then showed it on real daemons.

**How it shows.** The signers set `auction_ms` to 1,000 in a venue that had no auctions. Open writers with leases of 0.5, 0.9 and 1 s lapsed, and those with 1.5 and 3 s went on. The default is 1 s. The lapse is on the tape, the writer is told, and no outcome is wrong.

**Cause.** A lease is renewed once in each auction. The libraries make it last three auctions, but only when the writer opens.

**The attempt.** Only an opening states a lease. So a script watched the node's step without a pause, and opened each name again as soon as that rose, which is the best that a library could do. In four changes, a lease of 1 s was replaced in time in all, and one of 0.5 s lapsed first in one. The new opening must itself wait for the first long auction.

In the other seven, the tape fenced the old writer. An engine may cancel its quotes for that as for a lapse, so a library that did this in silence would hide from its program what a lapse now reports. It was dropped.

**What is left to try.** The tape could lengthen every open lease in the block whose roster lengthens the auctions. That was not built. Clerks of 0.4.0 would reject such a block, so it needs a switch of the wire, and rosters would have to keep each earlier step.

**Test.** `clients/python/tests/test_new_auctions.py` is expected to fail.

## State

A real attempt in the client failed. The rule for the tape is untried.

# 91.1: Longer auctions end the writers that are open (open)

A tester, a model, suspected it by reading. The developer, a model, then showed it on real daemons.

**How it shows.** The signers set `auction_ms` to 1,000 in a venue that had no auctions. Open writers with leases of 0.5, 0.9 and 1 s lapsed, and those with 1.5 and 3 s went on. The default is 1 s. The lapse is on the tape, the writer is told, and no outcome is wrong.

**Cause.** A lease is renewed once in each auction. The libraries make it last three auctions, but only when the writer opens.

**An attempt in the client.** Only an opening states a lease. So a script watched the node's step without a pause, and opened each name again as soon as that rose, which is the best that a library could do. In four changes, a lease of 1 s was replaced in time in all, and one of 0.5 s lapsed first in one. The new opening must itself wait for the first long auction.

In the other seven, the tape fenced the old writer. An engine may cancel its quotes for that as for a lapse, so a library that did this in silence would hide from its program what a lapse now reports. It was dropped.

**Fix.** The block whose roster lengthens the auctions also lengthens every open lease to three of them. A block already states each writer before and after, so no format changes, and a reader of 0.4.0 judges it rightly. A node also tells its writers of the new step, so that a standby which has waited through the change opens with a lease that fits.

Four real nodes had writers with leases of 0.1, 0.25, 0.5 and 1 s, and changed to auctions of 1 s:

| Clerks of 0.4.0 | Runs | Writers that lapsed | Longest wait for a block |
|---|---|---|---|
| None, before the fix | 2 | 8 of 8 | 0.4 s |
| None | 8 | 0 of 32 | 0.4 s |
| One | 1 | 0 of 4 | 0.4 s |
| Two or three | 7 | 28 of 28 | 2.0 s |

**What is left.** A clerk of 0.4.0 votes only for the block that leaves the leases as they were. So a new clerk votes for either, and a leader that is old or false can still choose that one. An opening that is on its way as the roster changes, for about one hold, also keeps its short lease.

| Option | Why not |
|---|---|
| Vote only for the longer leases | With two clerks of each release, neither block would get three votes, and the tape would stop |
| Fit every lease in every block | A program may open a shorter lease at 0.4.0. While it ran, old clerks would refuse every block of a new leader |

We then built both. Four real clerks had writers with leases of 0.5, 0.9, 1 and 2.5 s, and changed to auctions of 1 s. Each cell has two runs on a busy machine, and gives the writers that lapsed and the longest wait for a block.

| Clerks of 0.4.0 | Today's rule | Vote only for the longer | Fit in every block |
|---|---|---|---|
| One | 0 of 8, 0.8 s | 0 of 8, 0.8 s | 0 of 8, 1.2 s |
| Two | 6 of 8, 0.8 s | 8 of 8, 13.8 s | 6 of 8, 0.8 s |
| Three | 6 of 8, 0.6 s | 6 of 8, 0.7 s | 6 of 8, 0.7 s |

Neither saved a writer, and the first stalled the tape, though not for good as we had guessed. Both were dropped. Neither was run against a false leader, or with an opening on its way.

**Tests.** Two in Python failed before. The one of a standby is in `clients/python/tests/test_new_auctions.py`, and the other now runs for every client in `test_every_writer.py`. `longer_auctions_lengthen_a_lease_to_three_of_them` in `crates/tape/tests/rules/writers.rs` has the rule, and the test after it is expected to fail.

## State

It is fixed for the writers that are open or waiting. Once wire 5 is in force, no clerk of 0.4.0 runs, so a clerk votes only for the longer leases, and a false leader can no longer choose the other block. `once_wire_5_is_in_force_no_leader_can_leave_a_lease_too_short_for_the_auctions` failed before. Clerks of 0.5.0 still vote for either, so that holds once over a third of the clerks have upgraded. No false leader was run on real daemons.

Two parts stay. On wire 4 a rolling upgrade needs the old block to pass. And an opening that is on its way at the change keeps its short lease. To lengthen that one, every later block would have to fit the leases, which changes what honest clerks of 0.5.0 compute, and so needs a new wire.

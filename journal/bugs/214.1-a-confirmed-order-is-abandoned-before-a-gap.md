# 214.1: A confirmed order is told `abandoned` before a gap

A model found it while it [tested the fixes for clients](../testing-the-clients-fixes.md). It breaks Taped, by which an abandoned order is not on the tape. It takes no fault.

**How it showed.** A subscriber saved its cursor as it handled an order, which is before `final` comes. The order was confirmed. The subscriber resumed after the logs had wrapped, and was told `abandoned` of that order, and then `gap`. A program that follows the manual undoes a trade that stands.

It showed in 2 of 2 runs. A subscriber that had read on for two seconds got only the gap, and so did the program and library from before the fix of 207.3, in one run each.

**The cause.** `Cursor::divide_gap`, and `doubt` in Python, withdrew every order before a gap that the subscriber had not been told `final` of. [That was chosen](../doubting-the-unlinked.md), since such an order may be a version that has lost. But the event is the one that means "will never be confirmed", and a program cannot tell the two apart when it comes.

**A sibling.** A cursor or a bookmark of release 0.5.0 has no hashes of earlier batches. If its last order was lost with a disk, the confirmed orders before that were withdrawn too. They did come again, as repeats.

**The fix.** The `gap` is widened over such orders, and no `abandoned` is told. The manual says that only the tape decides on them. The sibling gets a `gap` over the orders that no hash covers, after the true abandonment. The Rust and Python libraries do so, and a node does it for bookmarks.

**Tests.** `a_gap_takes_the_unconfirmed_orders_before_it_along` and `orders_that_no_hash_covers_get_a_gap_and_are_not_abandoned`, in both libraries. `tests/cases/versions.py` checks that a lost version is still covered by the gap.

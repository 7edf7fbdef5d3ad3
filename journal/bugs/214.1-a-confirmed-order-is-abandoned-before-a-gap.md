# 214.1: A confirmed order is told `abandoned` before a gap (open, no test in CI)

A model found it while it [tested the fixes for clients](../testing-the-clients-fixes.md). It breaks Taped, by which an abandoned order is not on the tape. It takes no fault.

**How it showed.** A subscriber saved its cursor as it handled an order, which is before `final` comes. The order was confirmed. The subscriber resumed after the logs had wrapped, and was told `abandoned` of that order, and then `gap`. A program that follows the manual undoes a trade that stands.

It showed in 2 of 2 runs. A subscriber that had read on for two seconds got only the gap, and so did the program and library from before the fix of 207.3, in one run each.

**The cause.** `Cursor::divide_gap`, and `doubt` in Python, withdraw every order before a gap that the subscriber has not been told `final` of. [That was chosen](../doubting-the-unlinked.md), since such an order may be a version that has lost. But the event is the one that means "will never be confirmed", and a program cannot tell the two apart when it comes.

**A sibling.** A cursor or a bookmark of release 0.5.0 has no hashes of earlier batches. If its last order was lost with a disk, the confirmed orders before that are withdrawn too. They do come again, as repeats.

**A fix to try.** Give such orders an event or a mark of their own, which says that only the tape can tell. Or widen the `gap` over them, with no `abandoned`.

**Test.** tests/open_bugs/b3client_finds/a-confirmed-order-is-abandoned-before-a-gap.py.

# 77.9: With slow disks, the tape falls ever further behind

A model found it in the clerks' simulator. The fix of [77.8](77.8-orders-are-still-late-on-routed.md) failed the test of syncs that take 1.5 s, and I first blamed the leader's new wait. With no wait at all, the backlog still grew on four seeds of six, to between 4,800 and 8,200 batches after 150 s. The test's own seed had been a lucky one.

**Cause.** A term's first proposals may cover about a second of the tape. Slow clerks stretch their timeouts, so a view took several seconds, and still covered one.

**Fix.** The limit on a proposal's blocks is stretched with the timeouts. The same six seeds then ended with 900 to 1,800 batches waiting, and never had over 3,900. The limits on a proposal's rows and bytes stand.

**Test.** `the_tape_keeps_up_though_every_sync_takes_a_second_and_a_half` in `testbed/clerks/tests/clerks/outages.rs`. Its seed ended with 9,700 batches waiting without the fix.

## State
It is fixed.

# 77.5: Timely orders are late, and quotes expire, after clerks return (a limit)

A tester, a model, found it at 971e8a31 on real daemons, in about one outage of ten.

**Cause.** A clerk that was away covers the whole backlog with one empty report. Those made a quorum before the reports of the clerks that stayed had come, so no row had a third of the votes. The guard against that was an empty range with four to six clerks, and gave up after 200 ms, which is less than a long round trip.

**Fix.** A leader holds a slot back while some reports call a row on time, they are too few, and the running clerks that it has not heard could make up the rest. It waits for the longest round trip. A false clerk could use that to slow the tape, so a leader waits in vain only once in its term.

**What failed.** I first counted the reports in the bundle. The fix of a false clerk's slot-by-slot replay then began to drop lone early reports from it, and up to 445 batches were late again among ten clerks. The count is now taken before that.

**The last slot.** That first fix counted reports, and not the votes for each row. Returning clerks see part of the slot in which they return, so that slot had its third, and its earlier batches were still late: 4 or 5 in 2 outages of 12, among ten clerks.
I guessed that the slot was too fresh for the guard, and removing that condition changed nothing. A leader now waits for each doubtful row, as [77.8](77.8-orders-are-still-late-on-routed.md) describes.

**Tests.** `testbed/clerks/tests/clerks/witnesses.rs`. The last slot's was an expected failure, and is now part of the test of ten clerks.

## State

The tester's script still failed one run of two at 5e0ff512, in 1 outage of 29, on a swamped machine. Of 161 timely orders, 30 were late by up to 0.7 s, and 30 answers came first. No quote expired, and the control passed. It was most likely [121.2](121.2-a-returning-leader-is-refused-its-reports.md), which is fixed.

One way shows in virtual time. If the returning clerks hear one that stayed 2 s after the other, they make a quorum without it, and no row of the backlog has a third. `so_do_they_if_one_that_stayed_is_heard_a_moment_after_the_other` is expected to fail.

A leader that also waits for clerks that it does not hear was built, and 238 batches were late in that test, against 380 without it. The wait ends after the longest round trip. No bounded wait can cover every such case. The three cannot tell the fourth from a dead clerk, without which they must go on, and one witness alone may be false. A longer wait after an outage could make it rarer, and is untried.

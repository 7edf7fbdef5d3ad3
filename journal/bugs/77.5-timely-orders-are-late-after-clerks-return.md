# 77.5: Timely orders are late, and quotes expire, after clerks return (open)

A tester, a model, found it at 971e8a31 on real daemons, in about one outage of ten. It is fixed for the outage itself, and open for its last slot.

**Cause.** A clerk that was away covers the whole backlog with one empty report. Those made a quorum before the reports of the clerks that stayed had come, so no row had a third of the votes. The guard against that was an empty range with four to six clerks, and gave up after 200 ms, which is less than a long round trip.

**Fix.** A leader holds a slot back while some reports call a row on time, they are too few, and the running clerks that it has not heard could make up the rest. It waits for the longest round trip. A false clerk could use that to slow the tape, so a leader waits in vain only once in its term.

**What failed.** I first counted the reports in the bundle. The fix of a false clerk's slot-by-slot replay then began to drop lone early reports from it, and up to 445 batches were late again among ten clerks. The count is now taken before that.

**What is open.** Returning clerks see part of the slot in which they return, so that slot has its third, and its earlier batches can still be late. In the model that cost 4 or 5 batches in 2 outages of 12, among ten clerks. I guessed that the slot was too fresh for the guard, and removing that condition changed nothing. Waiting for each doubtful row would mend it, but a colluding publisher and one slow clerk could then delay every block.

**Tests.** `testbed/clerks/tests/clerks/returns.rs`. Its last test is expected to fail.

# 121.2: A returning leader was refused the reports that it had lost

This is most likely the failure that [77.5](77.5-timely-orders-are-late-after-clerks-return.md) left untraced. It is fixed.

**How it showed.** The tester's script ran three times at 475c4788, on real daemons. In one outage of 56, 94 of 160 orders that two clerks of four had on time were late, by up to 2.3 s.

**Cause.** I had expected [121.1](121.1-a-clerk-reports-before-it-has-read.md), since the first failure was on a swamped machine. But 94 orders are 2.35 s of that flow, and a link counts a silent peer as live for 2.5 s.

A clerk that stays goes on sending reports to a dead leader for that long, and they are lost. When the leader returns, the clerk sends it the later reports as one page. The leader then asks for the earlier ones. For a second after any page, a clerk took such a request for a repeat of one that it had answered, and ignored it. If the leader had the other witness's reports by then, it waited for about 0.65 s and went on without these.

**In virtual time.** The existing tests start all returning clerks in the same millisecond, and never met it. I started them 0 to 400 ms apart at random. Five of the first 120 seeds each had 105 late batches, and all had a gap of 257 to 284 ms. A trace showed the leader proposing while both witnesses were live and one's reports were missing.

**Fix.** A clerk remembers where its last pages began, and answers at once a request for anything earlier. It does so only once while those pages count as on their way, so a false clerk gets one more page a second. Of 400 seeds, 17 had late batches without that, and none with it.

The script then passed three runs, which had 66 outages. That is too few to show the fix by itself. The machine was busier, and in the first outage of each run 39 to 45 orders were late, of which at most 20 had reached both clerks in time.

**Test.** `so_do_they_if_the_leader_returns_first_and_must_ask_for_reports_that_it_was_sent` in `testbed/clerks/tests/clerks/witnesses.rs` had 105 late batches without the fix.

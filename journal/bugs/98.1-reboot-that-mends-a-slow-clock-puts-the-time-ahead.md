# 98.1: A reboot that mends a slow clock puts the venue's time ahead

A tester, a model, found it on real daemons, within an hour of the fix of [86.2](86.2-stale-quote-counts-after-most-clerks-restart.md), which caused it.

**How it shows.** Most clerks' clocks were set back a day, so each saved a lead of a day. A reboot mended the clocks, and the nodes added that lead to them. Confirmed orders were dated 86,313 s ahead.

**Cause.** After a reboot, a node took all that its wall clock had gained for the length of the stop. I had seen this case while I wrote the fix, and wrongly thought it rare enough to bear. A reboot is the usual way in which a clock is mended.

**Fix.** After a reboot, a clock that has gained half of the saved lead gets none. I first asked for the whole, and the tester saw that a clock which was only roughly mended would still get it. The cost is that a reboot which lasts for half of a true lead counts for less, or not at all ([38.1](38.1-tape-stays-ahead-of-corrected-clocks.md)).

**Test.** `a_reboot_that_mends_slow_clocks_leaves_no_lead` in `crates/replica/src/venue_time/tests.rs`.

## State
It is fixed.

# 2.3 Witnesses forgot their word at a restart

**Found by** the project's own fault campaigns, and then shown on real daemons by a tester, a model.

**How it showed.** After a lost disk, a clock that went back and restarts of the witnesses, a publisher's next epoch was lower than one that a peer held. Confirmed orders were withdrawn, and an honest node could be barred.

**Cause.** Promises and acknowledgements lived in memory.

**Fix.** It was mended earlier: each is in the log before it is sent. See [keeping word](../keeping-word.md). The case that first showed it passes.

What was left is that a witness with a new disk had no word at all until its publisher next spoke. That is [bug 7.1](7.1-new-disks-consent-to-a-withdrawal.md).

**Tests.** `a_promise_and_an_acknowledgement_are_on_disk_before_they_count` and `epochs_that_nobody_heard_of_rise_whatever_the_clocks_do` in `crates/proto/tests/venue/restarts.rs`.

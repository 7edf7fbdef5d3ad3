# 209.5: `usage` counts a catch-up as present orders

A tester, a model, found it in 0.5.0.

**How it showed.** A node returned to an idle venue, having missed 20,000 orders, and reported 10,000 a second for an idle firm.

**Cause.** The meter went by when a batch was logged.

**The fix.** It skips a batch that was fetched, and whose instant is older than its window of 2 s. A timed copy counts whatever its instant, or a heavy member could hide by backdating.

**The test** is `a_catch_up_is_not_counted_and_backdating_hides_nothing`.

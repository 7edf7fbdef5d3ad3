# 77.2: A stale quote counts after all clocks are set forward

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** All clocks were stepped two minutes ahead. A quote of 0.3 s that was then held up for 5 s was confirmed, while subscribers were told that it had expired. Every order was late for those two minutes.

**Cause.** The first fix of 38.1 had the clerk doubt a leap, while the rest of the node followed it.

**Fix.** The clerk's own time is deleted. [One time](../one-time.md) serves everything.

**Test.** `nor_do_clocks_that_are_set_forward` in `testbed/clerks/tests/clerks/outages.rs`.
It checks that no order is late, and no expiry, and was not run with the doubt put back. The first script, on real daemons, now has the quote expire.

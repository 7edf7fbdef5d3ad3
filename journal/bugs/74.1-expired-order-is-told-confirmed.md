# 74.1: an expired order was told `confirmed`

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** An order expired during a short cut. Its trader sent the same id and bytes again with no expiry, and got `confirmed` and exit status 0, though the tape had the order only as void. A marked retry got the same once the order's batch had left the log.

**Cause.** The server chose how to answer by the terms of the attempt in hand, even when the core had answered with an earlier attempt's number. For a marked retry it read the first attempt in the log, but took a batch that was gone for one with no expiry.

**Fix.** [One function](../one-outcome.md) now gives every outcome. It says `confirmed` only if it has seen that the published copy has no expiry, or has read its block.

**Test.** The last lines of `clients/python/tests/test_expiry.py`, and `an_order_that_has_left_the_log_and_the_tape_is_unknown_and_one_that_is_yet_to_come_waits` in `crates/api/src/outcomes.rs`.

# 60.2: `orders()` silently skips confirmed orders that had an expiry

A tester, a model, found it at e6427c91 on real daemons, working from the manual. **A subscriber loses orders that count**, with no event to say so.

**How it shows.** Stop a node, have an order with an expiry confirmed, and start the node after the expiry. Its subscribers get the order marked `expired`, so `orders()` skips it, though it counts on the tape and other nodes' subscribers got it unmarked. That breaks Confirmed and Agreement, and an order is no longer expired at every node alike. `clients/python/tests/test_failover_corners.py` shows it.

**Cause.** `crates/api/src/feed.rs` marks an order by the time at which it reached this node, even if it was repaired or replayed and the tape has long since judged it.

**Fixed.** `orders()` no longer skips anything for its expiry, and a replayed order is marked only if its instant is after its expiry.

# 74.5: a subscriber undid a writer's confirmed order for good

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** A writer's node showed an order and died. The writer moved, and its order was confirmed. A subscriber skipped that copy as a repeat, as the manual says. The first node came back with an empty disk, and the subscriber was told `abandoned`, so it undid the only copy that it had used. A record of clients under faults met this 274 times.

**Cause.** The manual's rule assumed that `abandoned` comes before the repeat. A writer moves at once, so its repeat comes first.

**Fix.** The libraries now tell `abandoned` only of orders with no other standing copy, and `superseded` of the rest. If that other copy is abandoned later, so is the first. See [copies of an order](../copies-of-an-order.md).

**Test.** The stories in `crates/client/fixtures/copies.txt`, which both libraries play. `clients/python/tests/test_copies.py` also plays 100 random histories against a program that follows the manual, and `crates/api/tests/server/copies.rs` stops a subscriber between the events.

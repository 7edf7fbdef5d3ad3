# 207.3: A resumed subscriber keeps a version that has lost, and never gets the confirmed order

A tester, a model, found it on real daemons at 8faa7a69, in 8 of 8 runs.

**How it showed.** A subscriber read `buy 10` and one more order, both unconfirmed, and saved its cursor. The tape took `sell 9` under the first number, and then the publisher's opening. When the subscriber resumed, it was told `abandoned` for the second order only. It kept `buy 10`, and was never shown `sell 9`.

**Cause.** A cursor named only its last batch. If the chain had jumped over that, or had a gap after it, nothing compared the orders before.

**Fix.** A cursor keeps the hash of each unconfirmed batch. After such an abandonment it subscribes again with the last that is left. It widens a gap over what is unconfirmed before it. The Rust and Python libraries do so, and a node does it for bookmarks, which the JavaScript library uses. See [doubting the unlinked](../doubting-the-unlinked.md).

**Tests.** `a_node_is_made_to_compare_the_orders_that_its_abandonment_leaves` and `a_gap_takes_the_unconfirmed_orders_before_it_along` in both libraries, and a case in `tests/cases/versions.py`.

# 106.1: A subscriber spins at a node that has another version of a final order

A tester, a model, left this as [a lead](99-leads.md), which it had shown with an altered cursor.

**How it showed.** A cursor's last order was final, and differed from the node's. The subscriber connected about 60 times a second, never got an order, and never failed. Without an altered cursor, that takes a publisher that signs two histories, and a node that lags or a restart of the tape.

**Cause.** The fix of [83.18](83.18-equivocator-ends-a-subscriber.md) took that answer for a lost connection, since the node should soon read the block.

**Fix.** Both libraries ask such a node once a second. Its answer is final once it has been fit at 90 of those, and the subscriber ends as `diverged` if no other endpoint serves it.

**Tests.** The last of `clients/python/tests/test_copies.py` failed before. In Rust they are `one_whose_version_is_on_the_tape_keeps_it_and_tries_again`, which fails without the rest, and the first test in `crates/client/src/endpoints.rs`.

## State

It is fixed.

# 184.1: A retry at another node counts twice

A model that audited the promises of 8faa7a69 found it. The guarantees called it a limit that no design lifts.

**How it showed.** An order was confirmed at node 1, and sent with `retry_of` to node 2. Both were confirmed, and the tape counted it twice.

**Cause.** A node sought a retry's first attempt among its own orders alone, and published what it did not find.

**Fix.** A retry names the node of its first attempt, and no other publishes it. A library's id holds that node, and the message `retry` has the field `node` for other ids. A retry that names none is only looked up. See [the decision](../a-retry-names-its-node.md).

**Elsewhere.** `id_reused` at another node would have claimed that no attempt counts, so such a retry is now told `old_id`. An unsent order whose id names one node is not sent when its address begins to lead to another. The JavaScript library has only writers, which take no retries.

**Tests.** `a_retry_is_published_only_by_the_node_that_it_names` in `crates/api/tests/server/old_orders.rs`, `test_a_retry_at_another_node_is_never_published` for every client, and three tests of each library's ledger.

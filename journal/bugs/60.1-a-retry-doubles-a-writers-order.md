# 60.1: A retry doubles a writer's order

A tester, a model, found it at e6427c91 on real daemons, working from the manual. **An order counts twice, or counts although its writer was fenced.**

**How it shows.** A writer's order ends as unknown, for example because its node was paused for longer than its timeout. The manual and the exception both say to settle it with `retry_of`. The writer's own `retry_of` answers unknown at once, and the command refuses `--retry` with `--writer`. So the trader retries with a `Publisher`, or with `evencast publish --retry`, at the same node and within 90 s. The node publishes the order again as a plain one.

- If the first attempt counted, the order now counts twice.
- If the first was `fenced`, the stale quote now counts, after the standby's `cancel all`.

A writer also takes an id of the caller's, and nothing looks at it. `Writer.publish(b"buy", id=7)` twice counts twice, as does `evencast publish --writer k --id 5a buy` twice. Other bytes under the same id are not refused as `id_reused`.

`clients/python/tests/test_failover_corners.py` shows the doubled retry and the doubled id.

**Likely cause.** A node does not remember the ids of writers' orders.

**Fixed.** A node now remembers that a writer has used an id, and refuses a plain order under it as `old_id`, so the retry stays unknown.

That left a retry at a node that never had the order, and two writers that were given one id. Both are closed by [making the id say whose it is](../orders-across-nodes.md): a writer takes no id of its caller's, and every node refuses a plain order under a writer's id.
`test_no_node_publishes_a_writers_order_as_a_plain_one` in `clients/python/tests/test_several_nodes.py` shows it.

# 3.5: the documented retry published an order twice

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A retry began 75 s after its first attempt, reached a busy node at 97 s, and was published again.

## The cause

A retry could begin within 90 s and last 60 s more, while the node forgot after 90 s. Nothing bounded how long an order could lie in a connection.

## The fix

A node keeps ids for 160 s, and takes no order after the deadline in its [terms](../terms-of-an-order.md). An id that a library chooses holds the
second of its making. A retry of one that is over 150 s old is sent with a deadline that has passed, so the node can find it but not publish it. A
publisher does the same for any id that it saw end unknown.

Nobody can know the age of an id that the trader chose, in a new process. So when the core does not know such a retry, the API's thread reads the node's own
chain back through the log, a piece at a time. The retry is refused as `catching_up` meanwhile, which the libraries wait out. It then gets its first number, or is
published if the log does not have it.

| Option for a trader's own ids | Verdict |
|---|---|
| Refuse every such retry that the node does not know | A busy node could then never settle an order that did not reach it, which the manual promises within 90 s. |
| Keep more ids in memory | It only moves the edge, and a start must read them all. |
| Keep a Bloom filter of all ids on disk | It fills up, and is lost with the disk. Both end as the first option does. |
| **Search the log** | It costs nothing until such a retry comes, and survives a restart and a new disk. |

## What it costs, and what is left

A busy node holds 160 s of ids in place of 90 s, at 8 bytes more each. A retry under a trader's own id that the core does not know waits for the search. On three real nodes, a retry that came 175 s
and 3.3 million orders late got its first number in 0.3 s, from a log of 215 MB in the page cache. Before the fix it was published again.

A first attempt that is past retention cannot be found. A node with a bounded disk then holds the same bytes whether that attempt was published long ago or was lost a second
ago, so no rule can refuse the one retry and publish the other. A log at a very small limit keeps only 90 s, so a node that restarts with one has the same edge for any id.

## Tests

`a_busy_node_knows_an_id_until_its_last_retry_has_timed_out` in crates/proto, `a_retry_that_the_node_may_have_forgotten_only_asks` in both libraries,
and `the_node_keeps_the_terms_of_each_order` and old_orders.rs in crates/api/tests/server. The last test there shows the open part.

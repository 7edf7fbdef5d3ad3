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

## What it costs, and what is left

A busy node holds 160 s of ids in place of 90 s, at 8 bytes more each.

Nobody can know the age of an id that the trader chose, in a new process. Such a retry is safe only if it begins within the documented 90 s. A log
promises to keep only 90 s, so a node that restarts with a log at a very small limit knows no older ids. Refusing unknown retries in that case was
rejected, because it would also refuse the ordinary retry at a quiet publisher, whose earlier batches are long retired.

## Tests

`a_busy_node_knows_an_id_until_its_last_retry_has_timed_out` in crates/proto, `a_retry_that_the_node_may_have_forgotten_only_asks` in both libraries,
and `the_node_keeps_the_terms_of_each_order` in crates/api/tests/server.

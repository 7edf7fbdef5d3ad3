# 3.8: an order went out long after its timeout

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A quote with a timeout of 1 s was published when its frozen node thawed, 10 s later. Python first sent an order 4 s after its timeout, when it had
waited for room.

## The cause

Only the client knew the timeout, and Python did not look at it before sending.

## The fix

The order's [terms](../terms-of-an-order.md) carry a deadline by the node's clock, which the core thread checks as it takes the order. Neither library
sends an order whose time is over.

## What is left

An order that the node took in time is still published if the node then stalls or restarts, since it may already be accepted.

## Tests

`the_node_keeps_the_terms_of_each_order` in crates/api/tests/server, `an_order_carries_its_deadline_by_the_nodes_clock` in crates/client, and
`test_an_order_carries_its_deadline_and_is_not_sent_after_it` in Python.

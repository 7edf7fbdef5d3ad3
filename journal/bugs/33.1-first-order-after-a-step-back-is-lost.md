# 33.1: long after a node's clock is set back, a trader's first order ends unknown at a healthy node

The ninth clients tester, a model, found it. Its grade is Promise. It is a regression, which the fix of 29.12 caused.

## The promise

docs/client-api.md says that the libraries reconnect and retry by themselves, and advises a short timeout for orders that go stale.

## How it shows

A connected Python trader has sent nothing yet when its node's clock is set back by 5 ms. Its first order, at any later time, has a timeout of 0.1 s. It is not published, and ends unknown. With a longer timeout it is 0.1 s late.
The tester's script showed it for 8 orders of 8. Its control, and the build from before the fix, published 4 of 4.

## The cause

`Connection::end_if_time_is_stale` in crates/api/src/connection/mod.rs closes the connection only at its first terms, so the close always falls on an order. The library then pauses for 0.1 s before it connects again.
If the libraries sent empty terms as they connect, the node would close the connection at the step, while it is idle.

## The fix

Both libraries do that. For other clients, the node closes a connection at its first terms only within a minute of the step, which is the libraries' longest timeout.

`test_an_idle_publisher_connects_again_as_soon_as_the_nodes_clock_is_set_back` in clients/python/tests fails without the fix. The tester's script passed.

## Since then

The libraries now ask for a [steady clock](../steady-clocks.md), so a step back closes none of their connections. `test_a_timeout_stays_as_it_is_when_the_nodes_clock_is_set_back` in clients/python/tests/test_node_clock.py replaces the test.

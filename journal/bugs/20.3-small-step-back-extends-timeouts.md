# 20.3: after a small step back of a node's clock, it takes orders after their timeouts

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.8.

## The promise

docs/client-api.md says that a node "takes no order after its timeout, however long the order was held up on its way". The two clocks need not agree for that.

## How it shows

A node's clock is set back by 0.4 s, under a connected Python publisher. Seconds later the node is paused, and it reads an order 0.2 s after the order's timeout of 0.1 s. It published five such orders of five.
After a step of 2 s it published none.

## The cause

`Deadlines::after_heartbeat` in crates/client/src/publisher/deadlines.rs, and `Ledger.handle` in clients/python/src/evencast/_ledger.py, notice a step only if a heartbeat shows an earlier time than the one before, which is 0.5 s older.
Any smaller step passes for a heartbeat that was held up, and the reckoning then stays ahead, less 1 ms a second. By the code, the same holds for the whole of a correction that a node on another host slews faster than that, as chrony does.
An order that is already on its way at a step of any size also keeps its deadline, since the node compares it with its wall clock.

## The fix

The libraries reckon by the last two heartbeats alone, where they took the best of all. So a step or a slew of any size is followed within a second. For the orders of that second, and those already on their way,
the node compares its wall clock with its monotonic one before it reads. If the first has gone back by over 1 ms, it closes each connection that has sent terms, and the libraries send their orders again with new deadlines.

So a step back costs each publisher a reconnection. The reckoning by two heartbeats caused [24.3](24.3-stalled-trader-is-refused-as-expired.md) and [29.2](29.2-two-stalls-expire-fresh-orders.md), and a question to the node has replaced it.

Two kinds of order still had a deadline by the old time. One was the first of a connection that had sent no terms before the step. That connection is now closed if it sends some within a minute.
The other was an order that the node had read, and that waited for its core at the step. Such an order now also has a deadline by the monotonic clock.

`test_a_first_order_is_not_taken_after_its_deadline_once_the_nodes_clock_is_set_back` in clients/python/tests fails without the first fix, on a real node. The second has only the test in crates/api/src/steps.rs. The tester's script passed.

A slew is no step, and a client learns of it only afterwards. So while the node's clock is slewed back by over a thousandth, a timeout is longer by what is slewed meanwhile. `a_slew_extends_no_timeout` in crates/client/src/publisher/deadlines.rs shows that.

## Since then

It is closed for the libraries, and for any client that asks for a [steady clock](../steady-clocks.md). `neither_a_slew_nor_a_step_changes_a_timeout` in crates/api/src/steady.rs and `test_a_timeout_stays_as_it_is_when_the_nodes_clock_is_set_back` in clients/python/tests/test_node_clock.py show that.

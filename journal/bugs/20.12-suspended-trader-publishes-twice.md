# 20.12: after its host was suspended, a publisher sends an order past its timeout, or a second time

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fixes of 3.5 and 3.8, and was a lead of the testers of release 0.2.0.

## The promise

docs/client-api.md says that a node "takes no order after its timeout, however long the order was held up on its way". The promise Once says that no subscriber is shown an order twice, however often the trader retries.

## How it shows

An order is published, but its answer is lost, and the trader's host sleeps for 165 s, in which the node takes 5,000 other orders. On waking, `evencast publish` sends the order again by itself. It is confirmed under a new number, and subscribers see it twice.

In a second case, an order with a timeout of 2 s waits for a node that is down, and the host sleeps for 6 s. The order is then published.

The script plays a suspension by stopping the process and its monotonic clock, as Linux does. If that clock runs on, the first order ends unknown and is shown once, and the second is not sent.

## The cause

`Entry::deadline` and `take_by` in crates/client/src/publisher/ledger.rs count on the monotonic clock, which stops while a host is suspended. `Ledger::handle_disconnect` forgets `deadlines`, so each new connection gives an open order a new deadline
by the node's clock, although its heartbeats show that the first has passed. The id tells its age, but `age` is read only at `submit`. By the code, clients/python/src/evencast/_ledger.py does the same.

## The fix

Before each attempt, both libraries count an order's age by the wall clock too, which runs on through a suspension, and go by the greater. `CLOCK_BOOTTIME` would be exact, but only Linux has it.

So a step forward of the trader's clock ends the orders that wait at that moment, as not sent or unknown. It costs one more reading of a clock for each order, and one for each turn of sending.

`an_order_is_not_sent_again_after_its_host_has_slept_through_its_timeout` shows it in both libraries. The tester's script passed in both forms.

# 20.3: after a small step back of a node's clock, it takes orders after their timeouts

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.8.

## The promise

docs/client-api.md says that a node "takes no order after its timeout, however long the order was held up on its way". The two clocks need not agree for that.

## How it shows

A node's clock is set back by 0.4 s, under a connected Python publisher. Seconds later the node is paused, and it reads an order 0.2 s after the order's timeout of 0.1 s. It published five such orders of five.
After a step of 2 s it published none.

`tests/open_bugs/client_finds/small-step-back-extends-timeouts.py` shows it.

## The cause

`Deadlines::after_heartbeat` in crates/client/src/publisher/deadlines.rs, and `Ledger.handle` in clients/python/src/evencast/_ledger.py, notice a step only if a heartbeat shows an earlier time than the one before, which is 0.5 s older.
Any smaller step passes for a heartbeat that was held up, and the reckoning then stays ahead, less 1 ms a second. By the code, the same holds for the whole of a correction that a node on another host slews faster than that, as chrony does.
An order that is already on its way at a step of any size also keeps its deadline, since the node compares it with its wall clock.

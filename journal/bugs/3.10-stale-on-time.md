# 3.10: after a pause, old orders were `on_time`

The overload tester of release 0.2.0, a model, found it.

## How it showed

A node was stopped for 20 s, and then handed over orders of that age as `on_time`.

## The cause

The flag described the arrival at the host, and not the hand-over.

## The fix

Release 0.3.0 had already mended it: the node and the libraries judge again as they hand an order on. The tester's script passes. Bugs 8.1, 8.4 and
8.5 are what a later tester found in that mend.

## Tests

`orders_that_waited_for_the_trader_are_late_whatever_its_clock_says` in both libraries.

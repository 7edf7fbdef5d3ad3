# 3.4: a signal made Python publish an altered order

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A peer showed a signed order whose tail was another order's bytes. It took a handler that raised inside `submit`, or one that submitted an order
itself.

## The cause

The caller's thread wrote to the socket and then cut the written bytes from its buffer. A handler could run between the two, and the lock let it in.

## The fix

Only the publisher's own thread touches the socket and the ledger. See [signals in Python](../signals-in-python.md), which also has the cost.

## Tests

`test_a_handler_neither_alters_an_order_nor_hangs_the_publisher` runs a handler at every place where one can run. On the old library it hangs.

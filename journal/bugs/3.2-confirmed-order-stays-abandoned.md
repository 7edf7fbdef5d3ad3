# 3.2: an order that was abandoned and then confirmed stayed abandoned

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

An order reached one peer, its publisher lost its disk, and the retry was confirmed. A book at that peer dropped the order at `abandoned` and was
never shown it again. The testers' load runs met it 17,063 times.

## The cause

The libraries dropped the retry as a repeat, with no event. The checker counted an abandoned order as delivered.

## The fix

The order is shown again, with `repeat` set. Python's `orders()` and the command's plain output, which hide abandonments, leave repeats out too. The
checker now demands that a confirmed order stands at every subscriber, that a second showing follows an abandonment and is marked, and that no number
is skipped. The example book no longer subscribes anew to get the retry.

## Options, and the cost

A new kind of event would have left old programs as they were, including the books that lose the order. An `order` is what the WebSocket has always
sent, and it mends those books unchanged. The price falls on a program that reads events, ignores `abandoned` and relied on the library to drop the
retry. It must now pass over `repeat`.

## Tests

`a_retry_after_an_abandoned_tail_stands_again_as_a_repeat` in crates/api/tests/server, `test_an_order_that_stands_again_is_shown` in Python, and
`a_confirmed_retry_that_stays_abandoned` among the checker's planted faults.

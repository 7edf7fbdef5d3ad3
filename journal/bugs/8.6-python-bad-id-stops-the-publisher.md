# 8.6: one id that is no `int` makes a Python publisher hang for good

The clients tester, a model, found it. Its grade is Stuck.

## The promise

docs/client-api.md says that the libraries reconnect and retry by themselves, and that an order ends by its timeout.

## How it shows

A program passes an id such as `time.time() * 1e9`, gets an `AttributeError` from `submit`, and carries on. If the connection is lost in the
next 30 s, the publisher's thread dies. No order times out or is confirmed after that, so `publish` waits for ever, though its order is
still sent.

## The cause

`Publisher.submit` in clients/python/src/evencast/_publisher.py puts the order among the open ones before `_wire.publish` raises, and
`_choose_id` checks only the range. `_sweep` sends the order again on the publisher's thread, which nothing guards.

## The fix

`submit` turns the id into an `int`, or raises, before anything else. If the publisher's thread ever fails, every open order ends unknown.
`test_a_bad_id_and_a_closed_publisher_leave_nothing_untrue` shows it.

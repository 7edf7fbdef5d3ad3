# 20.7: a stopped `publish` leaves published orders unnamed, and exits with 1

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.6.

## The promise

Exit status 1 means that what was not told `confirmed` was refused or not sent, and never will be published. Anything else is unknown, with status 3.

## How it shows

A program writes 1,500 lines to the command, which are all confirmed. It sends SIGTERM, waits for the command, and reads its output to the end. That names 896 orders, and the status is 1, with `error: interrupted`.
A program that sends the other 604 again publishes them twice. If it reads before it waits, all are named.

## The cause

`Args::report` in src/commands/trade/publish.rs returns 3 if it gives up on its reader while it queues a line, but ignores the result of the last `unless_stalled`, for the 1,024 lines that are already queued.

## The fix

The command exits with 3 whenever it gives up on its reader. `test_a_stopped_publish_that_cannot_name_its_orders_exits_with_3` in clients/python/tests shows it. The tester's script passed.

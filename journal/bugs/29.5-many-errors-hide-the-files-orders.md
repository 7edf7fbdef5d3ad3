# 29.5: with `>> FILE 2>&1`, a crash and then 10,000 failed starts make the file get orders twice

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.12, and no regression.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a crash.

## How it shows

The command and its node are killed, and a supervisor starts the command again and again until the node is back. Each start appends one error. At one start a second, an outage of under three hours makes 10,000 of them.
The next run prints again the orders that the file had past the saved cursor, and exits with 0. After 100 failed starts it does not. The tester's script shows it.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs stops reading back after `MOST_OTHER_LINES` lines that are no orders, and counts the command's own errors among them.

## The fix

The limit is gone. A start now reads back to the last order that its cursor has passed, however much lies between, so it is slower on a large file that holds no such order.

`test_lines_that_follow_a_cut_order_hide_neither_it_nor_those_before` in clients/python/tests fails without the fix. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

# 20.14: `subscribe --cursor` that cannot save its cursor leaves its unread lines in the pipe

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.21.

## The promise

The promise Once says that no subscriber is shown an order twice. docs/client-api.md allows repeats after a crash or a power cut, and otherwise only with exit status 3.

## How it shows

A program has read one line of 50 when the disk under the cursor fills. The command exits with 1. The program reads its output to the end, makes room, and runs it again. All 50 orders come twice, where one had to. After a signal, none does.

## The cause

`keep` in src/commands/trade/subscribe/mod.rs returns at once if `Place::save_brief` fails, without ending the printing or calling `settle`. What was read since the last save must come again, but the unread lines need not.

## The fix

A failed save now ends the command by the same way as a signal, so the unread lines are taken back before it exits with 1.

`test_a_cursor_that_cannot_be_saved_leaves_no_unread_line` in clients/python/tests shows it. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

# 24.6: a `subscribe --cursor` that starts destroys orders which another is appending to the same file

The sixth clients tester, a model, found it. Its grade is Wrong, since orders go missing. It is a regression, which the fix of 20.9 caused. It takes two commands on one file.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once.

## How it shows

One command appends orders of 4,090 bytes to a file. A second one with its own cursor, whose node is down, is started on that file again and again, as a supervisor would. After about 550 starts, 20 to 34 of 8,000 orders are missing or cut.
The first command exits with 0, and its cursor has passed them. Before the fix, or with a file for each command, none is.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs takes a line that is still being written for one that a crash has left, and cuts the file there. It takes no lock, and does so before it has connected.

## The fix

Each command that writes to a file holds a shared lock on it, and one that starts touches the last line only if it can have the lock alone.
`test_a_line_that_another_command_is_writing_is_left_alone` in clients/python/tests shows it. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

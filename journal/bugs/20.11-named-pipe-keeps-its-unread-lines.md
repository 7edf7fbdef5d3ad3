# 20.11: when a named pipe's reader restarts, `subscribe --cursor` shows its unread lines twice

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 12.1.

## The promise

The promise Once says that no subscriber is shown an order twice. docs/client-api.md says that the command takes unread lines back, or else exits with 3.

## How it shows

A supervisor holds a named pipe open for writing, as `while :; do evencast subscribe --cursor FILE; done > PIPE` does. The reader dies with 50 lines unread, and the command exits with 0. Both are started again, and all 50 orders come twice.
If the command is stopped before the reader dies, none does.

## The cause

`settle` in src/commands/trade/subscribe/mod.rs takes nothing back once `has_lost_its_reader`. But a named pipe keeps its bytes while any writer has it open, and can get a new reader.

## The fix

The command takes its unread lines back out of a named pipe even after the reader has gone. A line that such a reader had begun counts as unread.

`test_a_named_pipe_keeps_no_unread_line_for_its_next_reader` in clients/python/tests shows it. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

# 8.21: `subscribe --cursor` that is stopped while its reader is busy shows the pipe's orders twice

The second clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Once says that no subscriber is shown an order twice, however often it resumes. docs/client-api.md allows repeats only after a
crash or a power cut, and then half a second of them.

## How it shows

A program sends the command SIGTERM, waits for it, reads its output to the end, and runs it again with the same cursor file. The command
exits with 0 after 5 s, and all 20 orders that lay in the pipe come twice. A reader that is merely busy for 5 s at the signal gets the same,
for up to 64 KiB of lines. If the program reads before it waits, none comes twice. Release 0.2.0 counted those lines as read, so such a
program was right with it.

## The cause

`keep` in src/commands/trade/subscribe/mod.rs gives up on the reader after `STALLED_READER`, or at a second signal, and saves the cursor at
the bytes taken. But the unread lines stay in the pipe, where the living reader still gets them. The command neither takes them back nor
says by its status that the cursor is behind its output.

## The fix

When the command gives up on its reader, it reads the unread lines back out of the pipe, and puts back only the rest of a line that the reader has begun.
If the pipe holds anything that it did not write, it puts everything back, and the next run repeats those lines. So it does if its output is a socket. It then exits with 3 (see 12.1).
`test_a_stop_leaves_a_busy_reader_only_the_line_that_it_has_begun` shows it.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

# 20.4: `subscribe --cursor` repeats what the reader of a socket read before it closed, and exits with 0

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 12.1.

## The promise

The promise Once says that no subscriber is shown an order twice. docs/client-api.md allows repeats after a crash, and of unread lines with exit status 3.

## How it shows

A program reads all 50 lines from the command through a socket, which is what Node.js gives a child. It closes its end, waits for the command, and runs it again. The command exits with 0, and all 50 orders come twice, in five runs of five. With a pipe, none does.

## The cause

`queues::unread_bytes` fails once a socket's reader has gone, so `Output::taken_bytes` in src/commands/trade/subscribe/output.rs keeps its last count, which can be 250 ms old. `settle` in mod.rs then returns `Ok` for any lost reader.
A Unix socket that was closed with bytes unread leaves `ECONNRESET` at its other end, and one that was read to its end does not, so the two cases may be told apart.

## The fix

The command now says that the lines may come again, and exits with 3, as it does for [12.1](12.1-take-back-fails-on-ordinary-outputs.md). They still come twice.

I tried `ECONNRESET` on a pair of sockets. It is there after a close with a byte unread, and absent after a close with none. But the first call of any process that shares the socket takes it away, and the
two cases then both showed no error and an empty queue. So its absence proves nothing, and trusting it would turn these repeats into losses.

`test_a_socket_that_closes_on_unread_lines_is_told_by_the_exit_status` in clients/python/tests shows it. The tester's script passed.

`tests/open_bugs/client_finds/closed-socket-repeats-what-was-read.py` now asks for no repeats whatever the exit status, and shows what is left.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. Nothing is taken back. A reader that needs each order once resumes from its own lines, as `test_a_reader_resumes_from_its_own_last_line` in clients/python/tests/test_subscribe.py shows.

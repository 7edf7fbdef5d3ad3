# 20.4: `subscribe --cursor` repeats what the reader of a socket read before it closed, and exits with 0

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 12.1.

## The promise

The promise Once says that no subscriber is shown an order twice. docs/client-api.md allows repeats after a crash, and of unread lines with exit status 3.

## How it shows

A program reads all 50 lines from the command through a socket, which is what Node.js gives a child. It closes its end, waits for the command, and runs it again. The command exits with 0, and all 50 orders come twice, in five runs of five. With a pipe, none does.

`tests/open_bugs/client_finds/closed-socket-repeats-what-was-read.py` shows it.

## The cause

`queues::unread_bytes` fails once a socket's reader has gone, so `Output::taken_bytes` in src/commands/trade/subscribe/output.rs keeps its last count, which can be 250 ms old. `settle` in mod.rs then returns `Ok` for any lost reader.
A Unix socket that was closed with bytes unread leaves `ECONNRESET` at its other end, and one that was read to its end does not, so the two cases may be told apart.

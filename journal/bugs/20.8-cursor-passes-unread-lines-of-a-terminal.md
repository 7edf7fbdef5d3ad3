# 20.8: `subscribe --cursor` moves past unread lines if its output is a terminal or a TCP socket

The fifth clients tester, a model, found it. Its grade is Loss. It is a way round the fix of 3.1.

## The promise

A subscriber's cursor must never run ahead of what its program has taken. `evencast subscribe --help` says: "The cursor moves only past what has been read from the output."

## How it shows

The command writes 50 orders to a pseudo-terminal, as under `pexpect` or `ssh -t`, or to a TCP socket, as under inetd. Its reader dies without having read any. The command exits with 0, and its next run shows none of the 50. With a pipe it shows them all.

`tests/open_bugs/client_finds/cursor-passes-unread-lines-of-a-terminal.py` shows it.

## The cause

`unread_bytes` in crates/sys/src/host/queues.rs gives zero for a terminal, and for TCP only what the other host has yet to acknowledge. `Output::taken_bytes` takes the rest for read.
A writer may have no way to learn more, but the command neither refuses such an output nor says anything, and its help makes the promise for any output.

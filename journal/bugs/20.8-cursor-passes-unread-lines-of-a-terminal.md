# 20.8: `subscribe --cursor` moves past unread lines if its output is a terminal or a TCP socket

The fifth clients tester, a model, found it. Its grade is Loss. It is a way round the fix of 3.1.

## The promise

A subscriber's cursor must never run ahead of what its program has taken. `evencast subscribe --help` says: "The cursor moves only past what has been read from the output."

## How it shows

The command writes 50 orders to a pseudo-terminal, as under `pexpect` or `ssh -t`, or to a TCP socket, as under inetd. Its reader dies without having read any. The command exits with 0, and its next run shows none of the 50. With a pipe it shows them all.

## The cause

`unread_bytes` in crates/sys/src/host/queues.rs gives zero for a terminal, and for TCP only what the other host has yet to acknowledge. `Output::taken_bytes` takes the rest for read.
A writer may have no way to learn more, but the command neither refuses such an output nor says anything, and its help makes the promise for any output.

## The fix

`--cursor` is refused if the output is a network socket, since the other host can hold any amount.

A terminal is how people try the command, so it still serves. The cursor stays 64 KiB behind what was written, which is several times what the kernel holds for a terminal, until the command ends by itself or at a
signal while the terminal is still open. If the terminal closes first, the command exits with 3, and the next run repeats up to 64 KiB.

A terminal that is still open at the end counts as having shown everything. A program that drives the command through one must read it to the end, as it must its own buffers. A writer cannot learn more.

`test_a_terminal_that_closes_loses_no_unread_order` and `test_a_cursor_is_refused_on_a_network_socket` in clients/python/tests show it. The tester's script passed with a terminal.

`tests/open_bugs/client_finds/cursor-passes-unread-lines-of-a-terminal.py` now stops the command first, and shows what is left.

A pseudo-terminal was tried with 50 lines unread, and with all of them read. Both gave zero for `TIOCOUTQ` and `FIONREAD`, were ready for writing, and ended `tcdrain` at once. `tcflush` took none of the unread lines back.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. A terminal is now refused unless `--output` or `--after` keeps the record. `test_a_cursor_alone_is_refused_where_unread_lines_cannot_be_seen` in clients/python/tests/test_subscribe.py shows that.

# 12.1: a stopped `subscribe --cursor` still shows its unread lines twice, on three ordinary outputs

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.21.

## The promise

The promise Once says that no subscriber is shown an order twice, however often it resumes. docs/client-api.md says that a command which
gives up on its reader "takes the unread lines back out of the pipe, and the next run shows them". Neither it nor the README makes an exception.

## How it shows

A program sends the command SIGTERM, waits for it, reads its output to the end, and runs it again with the same cursor file. The command
exits with 0 and says nothing, and all 50 orders come twice, if its output is any of these:

- A pipe that standard error shares, as with `2>&1`. The command's own `health` and `live` lines are enough.
- A pipe of 1 MiB, as with Python's `pipesize`.
- A socket. That is what Node.js gives a child that it spawns.

On a plain pipe none comes twice.

## The cause

`Place::take_back` in src/commands/trade/subscribe/place.rs puts everything back if the pipe holds a byte that is not of its lines, and it
does not know the lines that `print_events` wrote to standard error. `keep` in mod.rs takes nothing back unless `Output::enlarge_pipe` succeeds,
even if no write is blocked. That doubles the pipe, which fails on a socket, and on a pipe that is already at `pipe-max-size`.

By the code, there are two more ways. A supervisor that keeps one pipe across runs reaches that size after four such stops. And `empty_pipe`
cannot open a pipe that another user made, as under `sudo -u`.

In each case the cursor is saved behind lines that the reader can still get, and the exit status does not say so.

## The fix, and what is left

The command no longer enlarges the pipe. It waits for room before each write, so no write blocks, and the printing can always be ended. If standard error is the same pipe, its lines go
through the output and are counted like any others.

A writer cannot take bytes back from a socket, or from a pipe that it may not open or that another program writes to. To count those lines as read would lose them if the reader dies, and to wait
for the reader would hang one that waits for the command. So the command keeps its cursor behind them, says so, and exits with 3.
`tests/open_bugs/client_finds/socket-keeps-its-unread-lines.py` shows that they still come twice.

`test_unread_lines_are_taken_back_from_any_pipe` and `test_lines_that_are_left_in_a_socket_are_told_by_the_exit_status` in clients/python/tests show the fix.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. Nothing is taken back. A reader that needs each order once resumes from its own lines, as `test_a_reader_resumes_from_its_own_last_line` in clients/python/tests/test_subscribe.py shows.

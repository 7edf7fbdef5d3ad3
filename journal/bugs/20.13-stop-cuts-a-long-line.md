# 20.13: a stopped `subscribe` with no cursor leaves its reader a cut order

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Unaltered says that every order which is shown was submitted with those bytes.

## How it shows

Orders of 4,090 bytes fill the pipe. A program sends the command SIGTERM, waits for it, and reads its output to the end. The last order has 4,027 bytes, and only its missing line end shows that. The command exits with 0. With orders of 3,000 bytes, every line is whole.

## The cause

`Output` in src/commands/trade/subscribe/output.rs writes a line of over 4,096 bytes in pieces. `keep` in mod.rs finishes a begun line only through `Place::take_back`, so only if there is a cursor.

## The fix

A command that gives up on its reader in the middle of a line first enlarges the pipe, and writes the rest. Where it cannot, as with a socket, it exits with 1.

`test_a_stop_with_no_cursor_leaves_no_line_cut` in clients/python/tests shows it. The tester's script passed.

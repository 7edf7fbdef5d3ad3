# 20.13: a stopped `subscribe` with no cursor leaves its reader a cut order

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Unaltered says that every order which is shown was submitted with those bytes.

## How it shows

Orders of 4,090 bytes fill the pipe. A program sends the command SIGTERM, waits for it, and reads its output to the end. The last order has 4,027 bytes, and only its missing line end shows that. The command exits with 0. With orders of 3,000 bytes, every line is whole.

`tests/open_bugs/client_finds/stop-cuts-a-long-line.py` shows it.

## The cause

`Output` in src/commands/trade/subscribe/output.rs writes a line of over 4,096 bytes in pieces. `keep` in mod.rs finishes a begun line only through `Place::take_back`, so only if there is a cursor.

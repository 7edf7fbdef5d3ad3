# 24.5: after a crash, a file that `subscribe --cursor` may only write gets orders twice

The sixth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.12, and no regression.

## The promise

docs/client-api.md and the command's help say that a file which the output is appended to gets each order once, even after a crash. They name no exception.

## How it shows

A supervisor opens the file and runs the command without the right to read it, as `sudo -u trader evencast subscribe >> FILE` does under root's umask of 077. The command is killed, and run again.
All 50 orders since its last save come twice. The second run says nothing of that, and exits with 0. If it may read the file, none does.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs takes a file that it cannot open for one that holds nothing.

## Why it is open

The cursor cannot be saved in one step with a write to another file, so after a crash only that file says which orders it has. A command that may not read it is in the same place as one that writes to a pipe
([3.12](3.12-cursor-repeats-too-much.md)). To refuse such a file would stop services that release 0.2.0 ran. No fix was tried. The manual says that the file must be readable.

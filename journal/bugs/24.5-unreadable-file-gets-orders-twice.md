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
([3.12](3.12-cursor-repeats-too-much.md)). To refuse such a file would stop services that release 0.2.0 ran. The manual says that the file must be readable.

## An attempt

The command kept a copy of its latest lines beside the cursor. Before each write it appended the lines to the copy, with the length that the output would then have. The next run kept the copy as far as the length that the output did have, and read that in its place.
The tester's script passed. These are the extra lines in a file of 40,000 orders, after 20 kills in a backlog. No order was missing in any run.

| The output | Without the copy | With it |
|---|---|---|
| May be read | 0 | 0 |
| May only be written | 15,715 | 0 |
| The same, with one failed start after each kill, and `2>&1` | 16,032 | 15,516 |
| The same, with a supervisor's note after each kill | 15,458 | 15,256 |

So it failed whenever anything else wrote to the file, the command's own errors included. To accept a longer file instead would lose orders, since a kill can fall between the two writes.
By reading, even the exact length loses an order if such a kill is followed by a note as long as its line. One try to show that did not. It also needs a second file, whose old lines only a file system that punches holes can drop.
A repeat is better than a loss, so it was undone. `tests/open_bugs/client_finds/unreadable-file-gets-orders-twice.py` still shows the bug.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The command opens the file of `--output` itself, and does not shorten it for a cut line. `test_a_file_gets_each_order_once_after_a_power_cut` in clients/python/tests/test_subscribe.py shows that.

# 24.4: after a full disk, `subscribe --cursor >> FILE` makes `tail -f FILE` show every order again

The sixth clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 20.9 caused.

## The promise

The promise Once says that no subscriber is shown an order twice. The journal of 3.12 tells a program that needs each order once to have the command write to a file, and such a program must follow that file.

## How it shows

A program follows the file with `tail -f`. The disk fills after about 400 orders, room is made, and the command is run again. The file is then right, but the program gets all of those orders a second time.
Before the fix it got one joined line, and none twice. By reading, a kill in the middle of a line of over 4,096 bytes does the same.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs shortens the file to remove the cut line. A follower that sees a file shrink reads it from its start, and one that only keeps its offset has already read the cut part.
Writing only the rest of the line, once its order comes again, would leave the file append-only, and would end [24.1](24.1-resume-cuts-off-a-users-line.md) too.

## The fix

The command now asks the node for the first order that the file lacks, and if the last line is the start of that order's, it writes the rest. The file is cut only if the line plainly begins a new order and cannot be finished,
as when the command resumes at another node. `tail -f` then still starts again.

`test_a_file_gets_each_order_once_after_a_crash` in clients/python/tests now checks that the file only grows. The tester's script passed.

A full disk [no longer cuts a line](29.6-own-error-ends-a-cut-line.md) where the file system can reserve room, so the file is then never cut.

`tests/open_bugs/client_finds/cut-line-makes-tail-repeat-all.py` shows what is left, for a line that was cut in another way. To leave that line in the file would give its order a wrong text.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The command opens the file of `--output` itself, and does not shorten it for a cut line. `test_a_file_gets_each_order_once_after_a_power_cut` in clients/python/tests/test_subscribe.py shows that.

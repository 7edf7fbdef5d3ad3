# 27.2: while anything else has a lock on the file, `subscribe --cursor` writes on behind a cut line

The seventh clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 24.6 caused.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a full disk.

## How it shows

A job runs as `flock FILE evencast subscribe --cursor place.json >> FILE`, so that no two overlap. The disk fills within an order. The next run prints that order behind its cut part, on one line, and exits with 0.
So the order has a wrong text, as in 20.9.

## The cause

`Args::run` in src/commands/trade/subscribe/mod.rs takes any holder of a lock for a writer whose line is under way. It then neither mends nor ends the last line, even if the file does not grow.

## The fix

A command that is writing holds a shared lock. If somebody else has the lock alone, no such command is writing, so the line is mended. A cut line is still left alone while a second `subscribe` runs on the same file.

`test_a_cut_line_is_finished_under_a_jobs_own_lock` in clients/python/tests fails without the fix. The tester's script and its control passed. No tester has tried the fix.

The lock is now [one that no other program takes](29.3-readers-lock-leaves-a-cut-line-joined.md), and a full disk [cuts no line](29.6-own-error-ends-a-cut-line.md).

`tests/open_bugs/client_finds/writing-behind-a-cut-line-damages-it.py` shows what is left. To mend such a line, the command would have to rewrite or cut off what others have written.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The file of `--output` is JSON and has one writer. The command refuses a line that it did not write, as `test_a_file_that_something_else_has_written_to_is_left_as_it_is` in clients/python/tests/test_subscribe.py shows.

# 27.1: with `>> FILE 2>&1`, a start while the node is down makes a cut order pass for a whole one

The seventh clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 24.4 caused.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a crash, a power cut or a full disk.

## How it shows

Both outputs go to one file, and the disk fills within an order's text. The command is started again before its node is back, and its error goes behind the cut text, with a line end.
The next run takes that line for the order, never prints the order, and exits with 0.

## The cause

`Args::run` in src/commands/trade/subscribe/mod.rs now connects before it mends the last line, and reports a failure without regard to that line. `parse` in shown.rs reads only a line's first three words.

## The fix

If the node cannot be reached and errors go to the same file, the cut line is removed before the error is written. `tail -f` then starts again, as in what is left of [24.4](24.4-cut-file-makes-tail-repeat-all.md).
Anything else that is appended behind a cut line still makes it pass for a whole one, such as an error in the command's arguments, or a note of the user's. The text of an order has no length or end mark to tell by, so `--json` is the safer form.

`test_an_error_does_not_end_a_cut_line` in clients/python/tests fails without the fix. The tester's script and its control passed. No tester has tried the fix.

[Since then](29.6-own-error-ends-a-cut-line.md) a full disk cuts no line, and one that was cut in another way no longer passes for its order.

`tests/open_bugs/client_finds/writing-behind-a-cut-line-damages-it.py` shows what is left. To mend such a line, the command would have to rewrite or cut off what others have written.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The file of `--output` is JSON and has one writer. The command refuses a line that it did not write, as `test_a_file_that_something_else_has_written_to_is_left_as_it_is` in clients/python/tests/test_subscribe.py shows.

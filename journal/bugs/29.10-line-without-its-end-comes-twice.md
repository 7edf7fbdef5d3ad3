# 29.10: a JSON order that lacks only its line end comes twice if the command resumes at another node

The eighth clients tester, a model, found it. Its grade is Wrong. It takes a disk that fills at one particular byte of a line.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a full disk.

## How it shows

The disk fills just before the line end of an order in `--json`. The next run, at another node, ends that line and prints the order again. The tester's script shows it.
If the disk fills five bytes sooner, the file is right.

## The cause

`Shown::end_line` in src/commands/trade/subscribe/shown.rs cannot finish the line, since `arrived_ns` differs between nodes. It does not cut it either, since it is whole JSON. So it adds a line end, but does not add the order to those that the file has.

## The fix

A last line that is given its line end counts as any other. A full disk also [no longer cuts a line](29.6-own-error-ends-a-cut-line.md), so the tester's script can no longer reach its set-up.

`test_json_that_lacks_only_its_line_end_is_not_printed_again` in clients/python/tests cuts the line itself, and fails without the fix.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

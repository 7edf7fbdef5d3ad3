# 20.9: after a full disk, `subscribe --cursor >> FILE` joins two lines into one

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Unaltered says that every order which is shown was submitted with that id and those bytes, and a subscriber that resumes from its cursor is shown every order once.

## How it shows

The command appends to a file whose disk fills, and fails. Room is made, and the same command is run again, and exits with 0. One line of the file is now the start of an order followed by the whole line of that order, so a reader finds bytes that nobody sent,
or with `--json` no JSON, and misses that order. With room on the disk, the file is right.

## The cause

A write to a full disk is cut short, and the command ends with part of a line in the file. `Place::take_back` in src/commands/trade/subscribe/place.rs tries to write the rest, which fails too, and does not cut the file back. The next run does not look whether the file ends in a line end.

## The fix

A run that resumes from a cursor first reads the end of its output file, for [3.12](3.12-cursor-repeats-too-much.md). It [finishes](24.4-cut-file-makes-tail-repeat-all.md) a last line that has no end. If it cannot, and the line is [plainly the start of a new order](24.1-resume-cuts-off-a-users-line.md), it is cut off, and its order comes again whole. Any other is given a line end.

`test_a_file_gets_each_order_once_after_a_crash` in clients/python/tests shows it. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

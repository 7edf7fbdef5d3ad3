# 29.6: with `>> FILE 2>&1`, a disk that is full for a moment makes a cut order pass for a whole one

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 27.1.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a full disk. The README excepts only a file that something else appends to.

## How it shows

The disk fills within an order, and another program makes room before the command has ended. The command's own error then goes behind the cut text, with a line end. The next run takes that line for the order, and never prints the order.
The tester's script makes room within 20 ms. In three runs, 14 to 19 of about 900 failures damaged an order. With errors sent elsewhere, none did. With `--json` the scrap stays, but no order is lost.

## The cause

The fix of 27.1 guards only the error of the first connection. `Args::run` in src/commands/trade/subscribe/mod.rs also returns the errors of `end_line` and of `keep`, and `keep` writes "the next run repeats lines", while the file ends in a cut line.
Between the failed write and the error lies the saving of the cursor, with its syncs.

## The fix

This was the sixth bug to come of mending a cut line, so the command no longer lets a full disk cut one. Before each write to a file it reserves the room with `fallocate`, and it writes only whole lines, however long.
A full disk then refuses the write whole. That costs two more system calls for each write, which took 7 to 18 us on ext4 on a busy machine.

A power cut can still cut a line, and so can a kill in the middle of a write, a limit on the file's size, or a full disk whose file system cannot reserve room. The mending stays for those.
If something has ended such a line meanwhile, it no longer passes for its order, because the next run compares the text. The order is then printed again whole, and the damaged line stays.

`test_a_full_disk_cuts_no_line` and `test_lines_that_follow_a_cut_order_hide_neither_it_nor_those_before` in clients/python/tests fail without the fix. The tester's script passed, with no damage in 839 failed runs.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

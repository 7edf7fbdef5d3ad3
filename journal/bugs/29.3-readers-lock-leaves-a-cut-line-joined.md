# 29.3: while a reader has a shared lock on the file, `subscribe --cursor` writes on behind a cut line

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 27.2, and so a regression that the fix of 24.6 caused.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a full disk. The README excepts only a file that something else appends to.

## How it shows

The disk fills within an order. The next run starts while a program reads the file under `flock --shared`. It prints that order behind its cut part, on one line, and exits with 0. So the order has a wrong text, as in 20.9.
The tester's script showed it in 6 runs of 6, and its control in none of 6.

## The cause

`Args::run` in src/commands/trade/subscribe/mod.rs takes any shared `flock` for another `subscribe` whose line is under way, though that is the lock that a reader takes. It then neither mends nor ends the last line, even if the file does not grow.
A lock that only this command takes, such as an `F_OFD_SETLK` lock on one byte far past the file's end, would tell the two apart.

## The fix

The command marks itself by such a lock, and takes no other for a writer's. A full disk also [no longer cuts a line](29.6-own-error-ends-a-cut-line.md), so the tester's script can no longer reach its set-up.

`test_a_cut_line_is_finished_under_a_jobs_own_lock` in clients/python/tests cuts the line itself, and now has a reader's locks too. It fails without the fix.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.

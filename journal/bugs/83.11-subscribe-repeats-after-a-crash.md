# 83.11: `subscribe --cursor` repeats orders after a crash

A model that read [an earlier account](../resuming-the-command.md) found that it had no number.

**How it shows.** After a crash, `evencast subscribe --cursor` prints some orders again, unless it has `--output` or `--after`.

**Cause.** The command cannot save its cursor and write to a pipe in one step. Taking output back failed three times.

**What is fixed.** After a crash, the command also printed an abandoned order's retry as a new order. Its cursor [now keeps the orders that can come again](../brief-cursors.md).

**Why the rest cannot be.** Kill the command just after it has written a line. In one history the reader then takes the line, and in another it dies first. The next run starts from the same files in both. It either repeats the line for the first reader, or loses it for the second.

**Tests.** `test_a_crash_forgets_no_order_that_can_come_again_and_the_cursor_keeps_no_other` in `clients/python/tests/test_subscribe.py` fails without the fix. The test after it plays the first history, and is expected to fail.

## Where it stood at 475c4788

Unmarked retries are fixed. For lines that come again, no fix is possible unless the reader keeps the record, as with `--after`.

## State

Fixed. `--cursor` now needs `--output`, or `--json` and `--after`. See [Only exact ways to resume](../exact-ways-to-resume.md).

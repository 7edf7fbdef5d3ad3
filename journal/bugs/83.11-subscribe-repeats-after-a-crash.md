# 83.11: `subscribe --cursor` repeats orders after a crash (open, no test in CI)

A model that read [an earlier account](../resuming-the-command.md) found that it had no number. It was not run again.

**How it shows.** After a crash, `evencast subscribe --cursor` prints some orders again, unless it has `--output` or `--after`.

**Cause.** The command cannot save its cursor and write to a pipe in one step. Taking output back failed three times.

No fix has been tried since, and no test is expected to fail for it.

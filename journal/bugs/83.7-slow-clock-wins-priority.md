# 83.7: A slow clock wins priority (open, no test in CI)

A model that read [an earlier account](../one-hold.md) found that it had no number. It was not run again.

**How it shows.** A member with a slow clock gains up to 25 ms of priority on the tape.

**Cause.** The clerks allow a notice 25 ms, and cannot tell a slow clock from a slow route.

No fix has been tried since, and no test is expected to fail for it.

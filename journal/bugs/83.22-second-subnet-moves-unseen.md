# 83.22: A second subnet behind one router can move unseen (open, no test in CI)

A model that read [an earlier account](../../crates/distance/WATCHERS.md) found that it had no number. It was not run again.

**How it shows.** A second subnet behind one last router can move unseen, if its member hides that with a queue.

**Cause.** The watchers' limits describe it.

No fix has been tried since, and no test is expected to fail for it.

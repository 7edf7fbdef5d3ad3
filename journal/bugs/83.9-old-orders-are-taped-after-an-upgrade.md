# 83.9: Old orders can be taped after an upgrade (open, no test in CI)

A model that read [an earlier account](../tape-at-members.md) found that it had no number. It was not run again.

**How it shows.** After an upgrade from before the tape, old orders can be put on the tape if a member has not run since, and a third of the clerks have empty disks.

**Cause.** A clerk with an empty disk does not know where that member's old orders ended.

No fix has been tried since, and no test is expected to fail for it.

# 83.1: Final blocks can be made again (open, no test in CI)

A model that read [an earlier account](../tape-clerk-recovery.md) found that it had no number. It was not run again.

**How it shows.** Final blocks can be made again if over two thirds of the clerks, and every node that holds those blocks, lose their disks. A clerk that is restored with its memory, as from a snapshot of a virtual machine, can also vote twice.

**Cause.** Nothing is left that remembers the blocks. A clerk doubts its disk only when it starts, and one that resumes from a snapshot does not start. It then counts as one of the false clerks.

No fix has been tried since, and no test is expected to fail for it.

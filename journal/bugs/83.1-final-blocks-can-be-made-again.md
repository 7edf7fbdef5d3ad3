# 83.1: Final blocks can be made again (a limit)

A model that read [an earlier account](../tape-clerk-recovery.md) found that it had no number.

**How it shows.** Final blocks can be made again if over two thirds of the clerks, and every node that holds those blocks, lose their disks. A clerk that is restored with its memory, as from a snapshot of a virtual machine, can also vote twice.

**Cause.** Nothing is left that remembers the blocks. A clerk doubts its disk only when it starts, and one that resumes from a snapshot does not start. It then counts as one of the false clerks.

## State

No fix is possible for either part. Once every copy is gone, each disk and message is as if the power had failed before those blocks were made, and the clerks must go on from that. `no_block_is_made_again_when_every_disk_that_had_it_is_restored_from_a_backup` in `crates/node/src/tape/tests` is expected to fail.

A clerk that resumes from a snapshot has the very memory, disk and clock that it had when it first voted. A false leader can then send it another proposal for that view, and it must answer as it would have the first time. Only a counter outside the machine could tell.

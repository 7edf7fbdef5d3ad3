# 55.4: A new disk gives up blocks that its peers still hold

[The tape's long record](../tape-record.md), by a model, found it at 12f818e7. Its grade is Loss, and it is fixed.

**How it shows.** In a venue whose tapes wrap, a joiner takes a checkpoint at block 3,703, and then leaps to the end, at 4,922. Seconds later it says that block 4,921 is past its retention.
A venue that replaced its disks in turn would have kept none of its tape.

**Cause.** [The leap](49.10-new-disk-waits-for-the-whole-tape.md) fetches the blocks in between from the oldest on, and those are the next that peers retire. When they had retired the first, the node gave up all.

**Fix.** It then steps back from the end, a segment at a time, for as far as peers keep blocks (`crates/replica/src/repairs.rs`). Hashes prove each step.
My first fix, 8459085a, went on from the earliest checkpoint on offer. That raced with retention again, and could not believe a checkpoint whose clerks had left.

**Test.** `of_the_blocks_that_were_leapt_over_it_fetches_those_that_peers_still_have` in `crates/replica/tests/replicas`.

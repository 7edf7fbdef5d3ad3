# 67.1: A joiner gives up every block before the latest checkpoint

[The tape's long record](../tape-record.md) found it at f137c29c, with the seed 49203. Its grade is Loss, and it is fixed.

**How it shows.** A member joins a venue whose tapes wrap. Within 3 s, `status` counts 18,833 blocks, and the node says that block 18,832 is past its retention. That block is under 2 s old. A venue that replaced its disks in turn would keep none of its tape.

**Cause.** Peers offer a joiner their earliest checkpoint. If its clerks have since left, or it is retired meanwhile, the joiner asks for the latest instead. It took that as the start of its tape, though peers held the blocks before it. This is [55.4](55.4-new-disk-gives-up-blocks-that-peers-hold.md) by another path.
The record does not show which checkpoints were offered, so we found the path by reading. The test gives the same answer without the fix.

**Fix.** A checkpoint that is later than the earliest on offer counts as a leap, so the node fetches the blocks before it for as far as peers keep them.

**Test.** `a_joiner_that_can_believe_only_the_latest_checkpoint_fetches_the_blocks_before_it` in `crates/replica/tests/replicas`.

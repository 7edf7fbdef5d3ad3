# 72.5: A node deleted its whole tape on one peer's word

A reviewer of the design found it, and a tester showed it. Both were models. Its grade is Loss, and it is fixed.

**How it showed.** A node was cut off. Its link to one honest member with a small retention came back 8 s before the others. It deleted every block that it had, and fetched none back, though four clerks held them all.

**Cause.** The tape could have no hole, so taking a checkpoint deleted what lay before it. One `TooOld` and silence from the rest also retired the blocks before a leap.

**Fix.** A checkpoint [deletes nothing](../holding-the-tape.md). The node goes on asking for what it lacks, back to block 0 or as far as it has room. So it also gets back the blocks that a full disk made it retire.

**Tests.** `one_peer_with_a_short_tape_makes_a_member_give_up_no_block` and `retired_blocks_come_back_when_there_is_room_again_and_only_as_far_as_it_goes` in `crates/replica/tests/replicas/disks.rs`. `a_member_past_everyones_retention_starts_from_a_checkpoint` demanded the deletion. It now demands that the old blocks stay until retention takes them.

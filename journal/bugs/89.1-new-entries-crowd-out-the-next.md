# 89.1: New entries crowd out the one that a replica needs

A model found it with the test of [94.2](94.2-full-disks-delete-final-blocks.md).

**How it showed.** A member's disk was full for 30 s while its only peer went on sending it new entries. With room again, it stayed at one block. Its lone clerk then had no second copy, and showed nothing either.

**Cause.** A replica keeps 256 entries ahead from each peer. Once later ones had filled that room, it also refused the start of the very entry that it needed.

**Fix.** The next entry is always taken.

**Test.** `disks_that_are_all_full_cost_no_block_even_across_a_start` in `crates/replica` failed without that.

## State

It is fixed.

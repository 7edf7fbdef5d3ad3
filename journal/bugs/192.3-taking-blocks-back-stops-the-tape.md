# 192.3: A restart that takes given-up blocks back could stop the tape

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4. It came with 3e1f640b, in which a node cuts its own tape back. Its script is `taking-blocks-back-stops-the-tape.py`, in commit 058b349a.

The signers restarted a tape of 120 blocks at block 21, and took that back when the new tape had 55. No node had failed. In about a third of the runs, some or all of the nodes ended at block 55 of the revoked tape, with a hole from block 21, and the tape stopped. `status` then said that no peer had the named block, and advised a restart at block 55, which would give up the standing blocks. Starting every node again cured it, in 3 of 3 runs. One control, in which the tape in between had grown past block 120, passed.

**The cause.** After its cut, `Replica::advance` took its bearings before it appended the blocks that it had taken back. A peer that had yet to cut its own tape offered the revoked committee's checkpoint. `skip_to` tested only `is_given_up`, which is false since that tape ends before the restart. So the node leapt there, and then offered that checkpoint to others. The earlier test of taking blocks back had stopped every peer.

**The fix.** A replica appends the blocks that it takes back before it heeds any peer. While some are left, `skip_to` refuses a tip that may be revoked, which covers a disk that holds them up, and a ledger that the node's own clerk remembers. The advice of `status` is unchanged: it followed from the leap.

**The cost.** A node takes its bearings, and follows its peers, only once it has copied those blocks from its own disk.

**The tests.** `they_return_though_peers_still_offer_the_end_of_the_revoked_tape` and `nor_does_a_node_go_on_from_that_end_because_its_own_clerk_remembers_it`, in crates/replica/tests/replicas/given_up.rs, both fail without the fix. On a busy machine, the script stopped the tape in 3 of 6 runs before the fix, and in none of 16 after it. Its control passed twice.

**What remains.** A node that has set nothing aside, such as a joiner, cannot tell that the checkpoint is revoked, and can still leap there. The one that was tried, before the fix, recovered by itself after 12 s.

# 72.7: One block that every node had lost stopped the tape

The model that fixed [72.3](72.3-start-cuts-the-tape-at-a-bad-bit.md) found it, by looking for the same mistake elsewhere. Its grade is Stuck, and it is fixed for venues of up to 32 members.

**How it showed.** In virtual time, both nodes of a venue of two lost the same block from their newest files. Their clerks then waited for that block for ever. It can happen with one bad bit, if the other node has a new disk.

**Cause.** A ledger cannot be carried past a lost block. Only a clerk that signed alone kept a copy of its last ledger to go on from.

**Fix.** Every clerk of a venue of up to 32 members keeps one. Once every member has said that it has no more, its node goes on from there, and only the damaged block is lost.

**Cost.** Such a clerk saves its ledger with each block. A larger venue does not, since its ledger can take hundreds of kilobytes, and it has over 32 copies of each block. If all of those are damaged, its signers must restart the tape.

**Test.** `clerks_whose_nodes_have_all_lost_one_block_go_on_after_it` in `testbed/clerks/tests/clerks/disks.rs`.

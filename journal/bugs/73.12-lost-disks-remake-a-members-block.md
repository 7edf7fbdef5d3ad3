# 73.12: Two empty disks of four make a block again that a member holds

A model found it with the exhaustive test of a clerk's start. It is fixed.

**How it showed.** Three of four clerks sign a block, and only a member gets its certificate. Two of them lose their disks while that member is away. With the fourth clerk they are a quorum, in which nobody remembers the block.

**Cause.** Clerks asked the members only when under a third of them had their disks. That is right for three clerks, whose quorum is all of them, and for no more. Reading the rule for that test showed two more holes. At the start of any epoch, empty disks counted as sound, though only a new committee needs that. And a clerk that had lost votes voted after 10 s if the others made no block, which one false clerk could bring about.

**Fix.** Clerks ask the members whenever those that have lost their disks could be all that two quorums share. Empty disks count as sound only before a committee's first block. The wait of 10 s is gone.

**Cost.** If two of four clerks lose their disks together, the tape waits for every member, or for the signers to restart it.

**Test.** `crates/clerk/src/clerk/verdict/tests.rs`, and `a_clerk_that_stalls_cannot_make_a_forgetful_one_vote` in `testbed/clerks`.

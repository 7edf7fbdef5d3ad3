# 73.8: New clerks never join after two of four are replaced

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Two rosters each removed a clerk, and two more admitted others. The two that were left traded until block 0 was retired. The new nodes then stayed at block 0, in three runs of three.

**Cause.** Followers took two signatures for a quorum. Joiners counted only the first removal, and wanted three.

**Fix.** There is now [one rule for a quorum](../quorums-that-share-a-third.md). Two of four are none, so the signers restart the tape, and a joiner believes the checkpoint that they name. The tester's script needs that step added.

**Test.** `only_the_signers_restart_a_tape_whose_removed_clerks_may_have_made_more_blocks` in `testbed/clerks`, and the test of [73.3](73.3-restarted-tape-never-starts-with-new-clerks.md).

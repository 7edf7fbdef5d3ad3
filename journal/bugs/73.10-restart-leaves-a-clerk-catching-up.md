# 73.10: A restart of the tape leaves a clerk catching up for good

A reviewer, a model, found it by reading 971e8a31. A tester then showed it on real daemons. It is fixed.

**How it showed.** A clerk had seen a block become final, but lacked its batch. The other three died, and the signers restarted the tape as `status` advised. Nothing was confirmed until the node was restarted.

**Cause.** The clerk's ledger was past its node's, so the restart named a block that the clerk had passed.

**Fix.** Such a clerk says that it is overruled, and its node starts it again from the stored tape.

**Test.** `a_restart_frees_a_clerk_that_waits_for_the_batch_of_a_block_that_is_given_up` in `testbed/clerks`. It has a model of the node, whose real side only the tester's script shows.

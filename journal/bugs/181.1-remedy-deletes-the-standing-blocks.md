# 181.1: The remedy for given-up blocks deletes the standing ones too

A tester, a model, found it on real daemons.

**How it showed.** After a restart of the tape, each node with later blocks told its operator to delete `tape`. When every holder did so together, all blocks from before the restart were gone, and `status` advised a restart at block 0.

**Cause.** Only an archive could cut its tape back. A node's only way on was an empty folder, whether or not any peer had the rest.

**Fix.** A node [sets the given-up blocks aside itself](../serving-blocks.md), with the archive's code, and starts afresh if it was running. It takes them up again if the signers take them back. No message or page advises deleting blocks or rosters.

**Tests.** `crates/replica/tests/replicas/given_up.rs`, and on real daemons `running_nodes_set_given_up_blocks_aside_by_themselves_and_keep_the_rest` in `tests/operate/clerks.rs`. The campaign of `crates/node/src/tape/tests` no longer has an operator who deletes tapes.

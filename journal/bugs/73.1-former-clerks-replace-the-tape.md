# 73.1: Former clerks can replace the tape of a running node

A reviewer, a model, found it by reading 971e8a31. It is fixed.

**How it showed.** In a unit test, a sole founder that had handed over to four clerks signed a checkpoint with its own key. It moved a replica from 10 blocks of committee 1 to 5,001 of committee 0. An archive believed the same checkpoint.

**Cause.** The check of a checkpoint was written for a node with no tape, and was later used for leaps. It compared only the counts of blocks.

**Fix.** `Ledger::admit` is now [the one way to move the tip](../one-tip.md). It refuses an older committee or epoch than the node's own.

**Test.** `crates/replica/tests/replicas/former_clerks.rs`.

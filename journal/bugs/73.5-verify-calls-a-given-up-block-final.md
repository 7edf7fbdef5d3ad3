# 73.5: `verify` calls a block final that a restart gave up

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** After one restart of the tape, `verify` rejected a block that was given up. After a second, it said that the block was final.

**Cause.** Only the latest restart was looked at, so that the signers could correct one that named too early a block.

**Fix.** A block that any restart left out is now disputed, unless a later restart names that very block. `verify` rejects it, and nobody leaps to it or from it. A node can still follow disputed blocks one by one, since they may lead to the block that a later restart names.

**Cost.** A roster cannot show whether a second restart corrected the first or followed it. So after a correction, `verify` also rejects the true blocks between the two places.

**Test.** `a_second_restart_does_not_make_a_block_final_that_the_first_gave_up` in `crates/tape/tests/rules/certificates.rs`.

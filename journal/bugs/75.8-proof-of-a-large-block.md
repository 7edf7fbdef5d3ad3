# 75.8: The proof of a large block cannot be fetched

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** `evencast tape --proof` said "the answer was cut short".

**Cause.** The command read at most 64 MiB of an answer, and `verify` as much of a file. That is a block of 48 MiB.

**Fix.** A new block has at most 32 MiB ([75.5](75.5-a-block-has-no-limit-in-bytes.md)), and that bug's tests guard this one. Both limits are now 1 GiB, for blocks that release 0.4.0 has stored. A proof of 90 MB, of such a block, was fetched and verified on real daemons. No test in CI makes one.

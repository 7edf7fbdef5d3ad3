# 83.13: A false clerk fills the memory of the others

A model that read [an earlier account](../tape-clerk-runtime.md) found that it had no number.

**How it shows.** A false clerk can make every other clerk hold 18 proposals of 16 MB in memory.

**Cause.** Proposals are limited by their number and size, and not by the bytes from one clerk.

**Fix.** The engine's buffer can only count, so a proposal now takes one of its sender's 18 places for each MiB. Stubs fill the others. A clerk can then pin under 36 MB, or two of the largest.

To refuse proposals beyond a budget would also have refused an honest leader's, since nothing else takes the old ones out of the buffer.

**Test.** `the_engine_holds_few_of_one_clerks_proposals_if_they_are_large` in `crates/clerk`.

## State

It is fixed.

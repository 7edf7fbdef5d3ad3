# 199.5: A true entry can be too large for any member to fetch

A model [found it by reading](../checking-the-clerks-fixes.md). It has not run on real daemons.

**Cause.** A member refuses an entry whose brief and blocks take over 32 MiB. A leader counted only the rows that reports name, and each of a proposal's 40 blocks may carry 16,384 more. So a few members' long chains of openings could put 260,000 in one proposal, where 190,000 are too many.

**Fix.** A leader adds no block to a proposal that has 16,384 entries. By arithmetic, one then takes under 9 MB of that limit.

**What is left, by reading.** Clerks still vote for a larger one, since leaders of 0.5.0 make those, so a false leader could too. And one certificate may cover several proposals.

**Test.** `a_leader_adds_no_block_to_a_proposal_that_is_full_of_carried_batches` fails without the fix.

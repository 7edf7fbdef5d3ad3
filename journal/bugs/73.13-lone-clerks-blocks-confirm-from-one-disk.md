# 73.13: A lone clerk's blocks can confirm orders while one disk has them

A reviewer, a model, found it by reading 971e8a31. It is fixed.

**How it showed.** Only in virtual time. A member that was far behind took the clerk's checkpoint, and its core would have confirmed the orders before it, whose blocks only the clerk had.

**Cause.** Readers were kept from such blocks. But the core was also told whole ledgers, at a start, after a leap and from a look at the tape's end, and those passed by that guard.

**Fix.** The core hears of a ledger only once readers may see its blocks. A member does not count blocks that it has leapt over as its own copy, and takes no look ahead from a lone clerk.

**Cost.** After a leap, a member of such a venue confirms nothing until it has fetched the blocks.

**Test.** `crates/replica/tests/replicas/lone_clerk.rs`, and `the_core_hears_of_no_ledger_whose_blocks_are_not_shown` in `crates/node`.

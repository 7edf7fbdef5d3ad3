# 75.5: A short stall makes a block of 150 MB

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** With auctions, the tape stopped for 8 s while three publishers sent large orders. The backlog became one block of 60 to 150 MB. By the code, no member could have fetched an entry of over 512 MiB.

**Cause.** A block's limit counted batches, and a proposal's counted rows.

**Fix.** A block holds at most 32 MiB of batches, and the publishers that have the most wait for the next. A proposal takes no further block once it has 32 MiB. See [bounds](../bounds.md#a-block).

**Tests.** The first two in crates/tape/tests/rules/backlogs.rs, which failed before the fix.

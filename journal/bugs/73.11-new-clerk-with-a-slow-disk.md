# 73.11: A new clerk with a slow disk never starts

A reviewer, a model, found it by reading 971e8a31. A tester then showed it on real daemons. It is fixed.

**How it showed.** A member whose syncs took 700 ms was named as a clerk, and did not vote in 60 s.

**Cause.** The node started its clerk only at a moment when no block was unsynced, and blocks came faster than syncs.

**Fix.** The node keeps the ledger as far as it is synced, and starts the clerk from that. It tells the clerk that it has caught up once the block at which that happened is synced.

**Test.** `a_member_whose_disk_always_has_a_block_to_sync_becomes_a_clerk` in `tests/operate/clerks.rs`.

# 1.5 A node whose log was deleted went on accepting orders

**Found by** the tester of disks, a model.

**How it showed.** With its log's folder removed, a node stayed healthy and accepted an order, which a restart then lost.

**Cause.** A file without a name still takes writes and syncs.

**Fix.** After each commit the writer checks that the segment still has its name, before it reports anything as durable. Twice a second it checks `identity` too. If either is gone, it refuses
orders until a restart, and says so. It does not carry on in a new file, since the log would then lack words that the node has given.

**Cost.** One `stat` for each commit.

**Test.** `a_log_that_is_deleted_makes_nothing_durable` in `crates/store/src/tests/retention.rs`.

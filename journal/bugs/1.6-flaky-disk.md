# 1.6 A flaky disk made the log drop young orders

**Found by** the storage tester, a model.

**How it showed.** After 260 brief failures of a sync, orders 55 s old were dropped from a log of 3 MiB, and a retry was published twice.

**Cause.** Each failure starts a segment, and a limit of 256 segments overrode both age and size. It was there to bound open files.

**Fix.** The limit is gone. The last 256 segments stay open, and an older one is opened for each read. Letting only age win was not enough: failures spread over months would still have taken a quiet node's history.

**Test.** `no_number_of_segments_makes_a_record_go` in `crates/store/src/tests/disks.rs`.

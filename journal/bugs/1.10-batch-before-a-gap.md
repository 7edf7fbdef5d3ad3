# 1.10 After a gap, `batch` denied orders that a replay gave

**Found by** the storage tester, a model.

**Cause.** A gap cleared its chain's waypoints. A replay scans the segments, but `batch` goes by waypoints.

**Fix.** A gap keeps the waypoints, and adds one at the old head. The core still reads a chain only from its last gap, because what lies before may have been abandoned unseen, and must not be passed on to peers.

**Test.** `a_batch_from_before_a_gap_is_found_after_a_restart_too` in `crates/store/src/tests/damage.rs`.

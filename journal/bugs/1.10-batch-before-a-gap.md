# 1.10 After a gap, `batch` denied orders that a replay gave

**Found by** the storage tester, a model.

**Cause.** A gap cleared its chain's waypoints. A replay scans the segments, but `batch` goes by waypoints.

**Fix.** A gap keeps the waypoints, and adds one at the old head. Peers are given what lies before a gap too, since [11.3](11.3-witness-hides-what-precedes-its-gap.md).

**Test.** `a_batch_from_before_a_gap_is_found_after_a_restart_too` in `crates/store/src/tests/damage.rs`.

# 1.3 A copy of a running log had a hole that was never filled

**Found by** the storage tester and the tester of the operator's tools, both models.

**How it showed.** A folder was copied in order of name while a segment ended, or an old copy was unpacked over it. The node was healthy on it, and replayed about 5,800 of 9,000 orders.

**Cause.** A start believed the checkpoint's heads, although the segments did not reach it. Repair asks only for what lies past a head.

**Fix.** A start compares each segment's length with the start of the next. The log follows every chain across what is missing, and the core [fetches it](../mending-the-log.md). The node is not healthy until then.
Refusing such a folder was the first idea, and became needless once damage could be mended.

**Test.** `a_copy_whose_segments_fall_short_of_its_checkpoint_is_made_whole_unasked` in `crates/store/src/tests/damage.rs`.

**In the campaigns.** With `--damage`, every old disk in the simulator is a copy of a running log, which lacks a stretch of up to 2,048 records. `a_copy_of_a_running_log_is_made_whole` in `testbed/sim/tests/faults.rs` shows that fault by itself.

# 1.11 Retention ran only when a segment began

**Found by** the testers of storage, disks and stress, all models.

**How it showed.** A log that had filled its disk never freed it. A log stayed at 100 MB against a limit of 8 after a burst. A node that restarted every minute never deleted anything.

**Cause.** Retention ran at a new segment, which a full or quiet disk never makes. Ages were in memory only. A round also held the segments open that it had just unlinked to make room.

**Fix.** Retention runs twice a second, also while commits fail. The `ages` file carries each position's age across a restart. It counts running time only, since a wall clock can jump.
It has a fixed size and is written in place, so a full disk takes it too. It is not synced, because losing it only keeps records for longer.

**A wrong guess.** A quiet log still stayed over its limit at first, because its last segment had grown during the burst and was reckoned at the usual size.

**Tests.** `a_full_disk_frees_itself` in `crates/store/src/tests/disks.rs`. `a_log_that_goes_quiet_shrinks_once_its_records_are_old` and `a_restart_does_not_make_old_records_young` in `retention.rs` beside it.

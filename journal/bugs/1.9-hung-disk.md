# 1.9 A node whose syncs hung was healthy

**Found by** the tester of disks, a model.

**How it showed.** With `fdatasync` hung for 30 s, `/health` gave 200 throughout, while orders were refused or timed out.

**Cause.** The log had no room only after an error, or once 32 MiB waited. A hung call gives no error, and a node that refuses orders adds little.

**Fix.** The writer notes a deadline of 5 s before it calls the disk, and the log has no room past it. The one who asks reads the clock, so no watchdog thread is needed that could hang too.

**Cost.** One reading of the clock for each order or batch that comes during a commit.

**Test.** `a_hung_disk_ends_the_room_however_little_waits` in `crates/store/src/tests/disks.rs`.

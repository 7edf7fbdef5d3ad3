# 72.4: A failed sync of the tape was believed once a later one succeeded

A reviewer of the design found it, and a tester showed it. Both were models. Its grade is Loss, and it is fixed.

**How it showed.** One sync failed in a venue of one, on a modelled disk. After a clean reboot, 160 of 168 confirmed orders were not on the tape. An archive lost 23 blocks in the same way.

**Cause.** Linux marks the pages of a failed sync as clean. The tape synced the same file again, and told its clerk that the blocks were stored. A start also trusted what it could read, which might be only in the cache. [72.3](72.3-start-cuts-the-tape-at-a-bad-bit.md) then took all the later blocks.

**Fix.** The tape appends through [the one durable file](../durable-file.md). After a failed sync it writes the segment to a new file, with the unsynced blocks from memory. A start writes its last segment again.

**Tests.** `a_failed_sync_is_not_forgotten_once_a_later_one_succeeds` in `crates/replica/tests/replicas/disks.rs`, and `it_writes_again_what_a_failed_sync_has_dropped` in `vaults.rs` beside it.

# 1.12 A bad sector or a full disk stopped the start, or retention

**Found by** the storage tester, a model.

**How it showed.** One sector that answered EIO, in the checkpoint or the last segment, ended every start. Under a running node it stopped retention for good. A full btrfs ended the start too.

**Cause.** Only a bad checksum counted as damage. A start also had to write: the folder and identity of a new log, and the last commit once more.

**Fix.** A start tries a read again for 3 s, and then goes round the sector and [mends the log](../mending-the-log.md). Retention takes its checkpoint from memory when the disk cannot give one.
On a full disk the log opens for reading, and the writer makes the start's writes when there is room. Until then the node refuses orders.

That holds for a new disk too, so the lab's campaign no longer excuses an exit on one.

**Tests.** `a_checkpoint_that_cannot_be_read_does_not_stop_the_start` and `retention_gets_past_damage_and_keeps_what_must_outlive_it` in `crates/store/src/tests/damage.rs`, and
`a_log_on_a_full_disk_opens_and_is_read_and_has_room_once_space_returns` in `disks.rs` beside it.

# 1.14 A read error of a few seconds at a start lost accepted orders

**Found by** the second tester of the operator's tools, a model, as a lead. Its grade is Loss.

**How it showed.** A node accepted three orders while its peers were down, and stopped. At its next start, reads of its last segment failed for 10 s. It opened without those orders, and no subscriber ever got them, though the disk was sound again.

**Cause.** A start took a read error for damage after 3 s. That is right for what peers can give back. But no later batch names a node's last orders, so nothing asked for them, and the opening passed over their numbers.

**Fix.** The file `ages` says where the node's unconfirmed batches begin. A start tries an error from there on, or in both copies of the checkpoint, for a minute. Elsewhere it still waits 3 s.

**Cost.** A sector that stays bad there holds up one start for a minute. So does any bad sector in a log that has no such note, as at an upgrade.

**What is left.** An error that lasts longer counts as the loss of that part of the disk. To wait for ever would bring back [1.12](1.12-bad-sector-or-full-disk.md), and the only remedy, an empty folder, loses the same orders.

**Tests.** `what_may_be_on_no_other_disk_is_waited_for_far_longer` in `crates/store/src/recover.rs`, and `the_ages_file_says_where_unconfirmed_own_batches_begin` in `crates/store/src/tests/retention.rs`.

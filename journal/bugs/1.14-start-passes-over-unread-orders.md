# 1.14 A read error of a few seconds at a start lost accepted orders

**Found by** the second tester of the operator's tools, a model, as a lead. Its grade is Loss.

**How it showed.** A node accepted three orders while its peers were down, and stopped. At its next start, reads of its last segment failed for 10 s. It opened without those orders, and no subscriber ever got them, though the disk was sound again.

**Cause.** A start took a read error for damage after 3 s. That is right for what peers can give back. But no later batch names a node's last orders, so nothing asked for them, and the opening passed over their numbers.

**Fix.** The file `ages` says where the node's unconfirmed batches begin. A start tries an error from there on, or in both copies of the checkpoint, for a minute. Elsewhere it still waits 3 s.

**Cost.** A sector that stays bad there holds up one start for a minute. So does any bad sector in a log that has no such note, as at an upgrade.

**Tests.** `what_may_be_on_no_other_disk_is_waited_for_far_longer` in `crates/store/src/recover.rs`, and `the_ages_file_says_where_unconfirmed_own_batches_begin` in `crates/store/src/tests/retention.rs`.

## An error that lasts over a minute

That first fix went on after its minute, since to wait for ever would bring back [1.12](1.12-bad-sector-or-full-disk.md). On three real nodes, an error of 70 s then took three accepted orders from both peers for good, while their
publisher said `fair` and showed them to its own subscribers.

**Fix.** After the minute the start ends with an error that names the file. A service manager starts the node again until the disk reads. I had thought that the only remedy for a sector that stays bad was an empty folder. It is not:
a copy made with `dd conv=noerror,sync` turns the error into damage, which costs only that sector.

| Option | Why not |
|---|---|
| Start, serve as a witness, and take no orders until the error passes | The node would append behind records that it has not read, and would have to build its index again while it runs. It still needs a way to give up. |
| Publish the orders under new numbers once they can be read | An accepted order is promised its number, and a trader's later orders would overtake it. |
| Refuse only if `ages` knows of unconfirmed orders there | It still loses those of the last 2 s before a crash. |

**Cost.** A sector that is bad for good, and lies where unconfirmed orders may, keeps the node down until its operator acts. After a crash that includes the last 2 s or so of the log, even if the node published nothing.

**Test.** `a_lasting_read_error_stops_the_start_only_where_unconfirmed_orders_may_lie` in `crates/store/src/tests/sole_copies.rs`. On the real nodes, all three orders reached the peers after the next start.

## The mirror

The stop was at first stated as a limit. No backfill can help, since the orders in question are on no other disk, and no later batch names their hashes.

A start now goes on after 3 s if [the mirror](../mirror-of-own-orders.md) is whole, since that has every unconfirmed order. The sector is then damage like any other.
`what_cannot_be_read_stops_a_start_only_if_the_mirror_is_damaged_too` in `crates/store/src/tests/mirror.rs` failed without it.

## State

It is fixed. A start still refuses if the mirror is damaged too, or is not there yet, as at the first start after an upgrade from 0.4.0. That is right, because the sector may then have the only copy of an accepted order, and may be readable later.

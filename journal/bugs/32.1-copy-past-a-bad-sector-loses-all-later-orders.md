# 32.1: The remedy for a bad sector loses every accepted order after that sector

The ninth tester of the log, a model, found it. Its grade is Loss. The second fix of [1.14](1.14-start-passes-over-unread-orders.md) caused it.

## The promise

An accepted order reaches every subscriber (D2). docs/log-format.md says that after the copy with `dd`, the node "takes that sector for damage, and keeps everything else".

## How it shows

A node accepts 40 orders while its peers are down, and crashes. One sector near the tenth order then gives read errors, so the node refuses to start. Its operator makes the copy that the message asks for.
Of the 38 orders that are whole outside that sector, 29 never reach a peer, in two runs of two. At 8dbe794 the node starts after a minute, and all 38 arrive. So they do if 4 s pass before the crash.

## The cause, before the fix

The copy turns `Fault::Failed` into `Fault::Damaged`. `recover` in crates/store/src/recover.rs takes damage for a torn write if it lies in the last 4 MiB and beyond `ages.end()`, and cuts the file there.
The last 2 s before a crash lie beyond it, and so does all of a log that has no `ages`, as at an upgrade. Those are two of the three cases in which a start refuses.

## The fix

Before a start refuses, it notes in `ages` that the log is on disk up to its end, and syncs that. So the next start takes no bad frame before there for a torn write. If the note cannot be written, the start ends with that error and offers no remedy.
I had seen that the zeros could pass for a torn write, and had wrongly put it down to the old limit on damage in a log's last moments. My own run of the remedy had waited 2.5 s before a clean stop.

To take every bad frame with a sound one after it for damage would need no note. But a torn commit can look like that, and the node would then wait for peers to give back batches that nobody was told are on disk.

`a_sector_that_is_given_up_after_a_refused_start_is_not_taken_for_a_torn_write` in `crates/store/src/tests/sole_copies.rs` shows it.

**What is left.** The tenth core tester, a model, saw one sound accepted order lost, with no `gap`, when the sector that was given up lay just before the node's last own batch. That was in 2 runs of 4, and in 1 of 3 on 8dbe794.

## The likely cause of what is left

[72.1](72.1-bad-byte-cuts-off-accepted-orders.md) has since replaced the note, so the log cuts off no sound frame. But a batch's two copies lie side by side, and one sector can take both. Each later batch names its hash, so the tape can take none of them, and the next opening passes over them.
`accepted_orders_outlive_the_loss_of_an_unconfirmed_one_before_them` in `crates/proto/tests/venue/disks.rs` shows that in virtual time. We did not repeat the tester's run.

| Option | Verdict |
|---|---|
| Sign the later batches again, on the last sound one | Rejected on paper. A peer may hold the first version, and the two would prove that the publisher had equivocated. |
| Keep the two copies a sector apart | Not built. It takes up to 4 KiB of padding for each batch, and a new kind of frame. |

## The mirror

Each unconfirmed batch is now also in [a file of its own](../mirror-of-own-orders.md), so no sector has every copy. `no_sector_takes_an_accepted_order_with_it` in `crates/store/src/tests/mirror.rs` failed at the first sector without it.
On four real nodes, one zeroed sector lost 13 of 20 accepted orders before the fix, and none after it.

## State

It is fixed. The loss of a batch from both files is [1.4](1.4-flipped-bit.md).

# 1.4 One flipped bit hid 300,000 orders that peers held (a limit)

**Found by** the tester of disks, a model.

**How it showed.** A replay gave 100,000 of 400,000 confirmed orders and a `gap`, and `status` exited with 0.

**Cause.** A scan that met a bad frame went on at the next segment, and nothing could be put into a chain behind its head.

**Fix.** A scan goes on at the next sound frame, and the core [fetches the lost batches](../mending-the-log.md) while the subscriber waits.

**Cost.** A new kind of frame, and a subscriber's wait of up to 90 s if peers are silent about the batch. It has no end while over a third of them cannot be reached.

**A wrong guess.** The earliest mend of a hole has no true link back, and reading backwards from it failed although the batch before it was sound. It now goes by the waypoint.

**Tests.** `peers_make_any_damage_to_old_segments_good_for_ever` and `a_flipped_bit_that_no_peer_can_mend_costs_one_batch` in `crates/store/src/tests/damage.rs`.
`damage_is_fetched_again_and_the_node_is_unwell_until_then` and `damage_is_given_up_only_when_no_peer_retains_it` in `crates/proto/tests/venue/disks.rs`.

## The checkpoint

**How it showed.** By reading: a node's words, and its own unconfirmed orders, are only in the checkpoint once their segments have gone. No peer can give those back. One flipped bit there, while the node was stopped, lost them all.

**Fix.** The checkpoint is written twice, and no segment goes until both writes are over. A start uses the spare if the first is damaged, missing or unreadable, and writes both again.

| Option | Why not |
|---|---|
| Refuse to start | The only remedy is an empty folder, which forgets the same words and every order besides |
| Save the sound frames of a damaged checkpoint | The damaged frame is still lost, and a bad sector or a deleted file loses all |
| Both copies in one file | The same for a deleted file, and a full disk would need room for four |

**Cost.** Each checkpoint is written and kept twice, off the order's path. It is a few hundred bytes for each publisher and 2 MiB for each GiB of log, and up to 68 MiB more in a long partition.
A disk with less than twice that free does without the spare, since it must still retire segments.

**Test.** `words_and_own_batches_outlive_damage_to_either_copy_of_the_checkpoint_in_turn` in `crates/store/src/tests/retention.rs`.

## Both copies

**How it showed.** A publisher whose peers were down accepted 1,499 orders, and its log of 1 MiB wrapped. One bit flipped in each copy of its checkpoint while it was stopped. Its peers then got 99 of the orders.

**Fix.** A start that finds no sound copy takes every sound frame from both, since each frame has its own checksum. It needs only those that are older than its first segment, and reads the rest from the segments as before. The same run then gave all 1,499.
That option was too weak as the only guard, but it suits a second one.

**What is left.** A record that is damaged in both copies is lost, and so are all if both files are deleted. The disk then has no copy of it, and no number of copies rules that out. The notes of old jumps have no checksum of their own, and are not saved.

**Tests.** `words_and_own_batches_outlive_damage_to_both_copies_of_the_checkpoint` and `a_batch_that_is_damaged_in_both_copies_takes_no_other_with_it` in `crates/store/src/tests/sole_copies.rs`.

## The mirror

Unconfirmed orders are now in [a third file](../mirror-of-own-orders.md). `own_batches_outlive_the_loss_of_both_copies_of_the_checkpoint` in `crates/store/src/tests/mirror.rs` failed without it.

## The wait without end

Members that are no clerks need not run, so over a third of the peers can be absent for good. A node then never gave up any damage. It now asks the clerks too, and gives up after 90 s if most of them lack the batch.
`damage_that_no_clerk_can_mend_is_given_up_though_most_members_do_not_run` in `crates/proto/tests/venue/absentees.rs` failed without that. A node that hears neither most peers nor most clerks still waits, since it is cut off.

## State

- The loss of both checkpoints is fixed, and so is the wait.
- No fix is possible for an unconfirmed batch that is lost from every file, and that no peer has. Its bytes exist nowhere. `own_batches_outlive_the_loss_of_all_three_files` in `crates/store/src/tests/sole_copies.rs` is expected to fail.
- No fix is possible for the unconfirmed batches after that one. They name its hash, so no clerk can check them. Signed again on another batch, they would give one number two meanings at any peer that has the first version, and the publisher cannot know that none has. `accepted_orders_outlive_the_loss_of_an_unconfirmed_one_before_them` in `crates/proto/tests/venue/disks.rs` is expected to fail.

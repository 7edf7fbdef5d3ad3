# 1.4 One flipped bit hid 300,000 orders that peers held

**Found by** the tester of disks, a model.

**How it showed.** A replay gave 100,000 of 400,000 confirmed orders and a `gap`, and `status` exited with 0.

**Cause.** A scan that met a bad frame went on at the next segment, and nothing could be put into a chain behind its head.

**Fix.** A scan goes on at the next sound frame, and the core [fetches the lost batches](../mending-the-log.md) while the subscriber waits.

**Cost.** A new kind of frame, and a subscriber's wait of up to 90 s if peers are silent about the batch. It has no end while over a third of them cannot be reached.

**A wrong guess.** The earliest mend of a hole has no true link back, and reading backwards from it failed although the batch before it was sound. It now goes by the waypoint.

**Tests.** `peers_make_any_damage_to_old_segments_good_for_ever` and `a_flipped_bit_that_no_peer_can_mend_costs_one_batch` in `crates/store/src/tests/damage.rs`.
`damage_is_fetched_again_and_the_node_is_unwell_until_then` and `damage_is_given_up_only_when_no_peer_retains_it` in `crates/proto/tests/venue/disks.rs`.

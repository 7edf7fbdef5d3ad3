# 11.4: A running node that was cut off past retention withdraws an order with no proof

Found by the third core tester, a model. Its grade is Promise. It came with the fix for 3.9.

## The promise

If a running node withdraws an order, its connected subscribers get a `fork` event, which proves that the publisher signed two histories. The only exception is a change of key (D10).

## How it shows

In a venue of five with logs of 1 MiB, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk, and trades until the logs wrap. When the cut heals, a subscriber that was
connected to node 2 all along is told `abandoned` and `gap`, but no `fork`. If the cut heals before the logs wrap, it gets `fork` first.

## The cause

`Streams::skip_hole` in crates/proto/src/stream/place.rs withdraws the order on the word of most of a poll, who name the jump by its two numbers. The signed opening is past retention, and `Jumps` in
crates/proto/src/jumps.rs keeps no receipt of it, so there is nothing to make a proof from.

## The fix

The checkpoint now keeps the receipts of each publisher's last 8 openings. A peer that tells of retention sends the one that passes over the asker's head, before its jumps. With the stray, that is the proof, and subscribers get `fork` first.
It needs no vote, since both halves are signed.

Each receipt takes 164 bytes of the checkpoint, so 4,000 members can add 5 MB. To keep one for each of the 64 jumps would make that 42 MB. So a node that stays cut off past retention while the publisher starts more than 8 times still has no proof.
Nor has one whose peers all met that opening only as a gap, or under an earlier release.

`the_holder_of_a_stray_has_the_proof_before_it_withdraws_the_order_though_the_opening_has_gone` in `crates/proto/tests/venue/jumps.rs` shows it.

## Why it first stayed open

The withdrawal itself is right, since the tape's certified cut names the jump. Only the publisher's own signature is missing, and any bounded store of those has an edge. `it_has_it_after_eight_starts_of_the_publisher` bounded it.

## The edge need not show

That was wrong. A node withdraws such an order only for a jump that the tape's cut names, and the cut is bounded too: 64 jumps for each publisher, and 8,192 in all. So it is enough for peers to keep at least as many receipts.
They now keep up to 64 for each publisher, and share 32,768 among all. That is still 8 each, and 5 MB, among 4,000 members.

`it_has_it_for_as_many_starts_as_the_tape_remembers` in `crates/proto/tests/venue/jumps.rs` failed without it.

## State

It is fixed. The promise already excepts a proof that no peer holds. A stray whose jump the tape has forgotten is [11.3](11.3-witness-hides-what-precedes-its-gap.md).

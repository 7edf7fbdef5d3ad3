# 13.2: An accepted order with a sound copy is lost, if damage has taken both copies of the next

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that an accepted order reaches every subscriber. docs/log-format.md says that a batch of the node's own is taken from its
frame of kind 1, if that is sound.

## How it shows

A node accepts four orders while its peers are away, and stops. One run of bytes is zeroed, as by a bad sector. It covers the second order's frame of
kind 2, and both frames of the third. The second order's frame of kind 1 is sound, yet every subscriber in the venue gets a `gap` for both orders.
Two of 40 runs with random damage met this. It is what is left of bug 9.27.

## The cause

`Index::signed_copies` in crates/store/src/index.rs walks back by hashes from the next sound hand-over, and so stops at the first batch that has no
copy. `Index::apply` then drops the earlier frames of kind 1 from `unsent`, although they follow the head by their own hashes.

## The fix

The walk goes on past a batch that has no copy. No hash leads across it, so a copy is used only if its numbers are so near that no opening can lie between, and only if the log itself once held what is missing.
A walk forwards from the head was the other option. It would miss a sound copy between two lost batches, and could bring back one that an opening had passed over.

`a_signed_copy_stands_in_though_both_frames_of_a_neighbour_are_damaged` in `crates/store/src/tests/damage.rs` shows it.

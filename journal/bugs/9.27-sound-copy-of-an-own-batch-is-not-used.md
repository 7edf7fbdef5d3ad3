# 9.27: One flipped bit loses an accepted order, though the log holds a sound copy of it

The second tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that an accepted order reaches every subscriber, unless its publisher loses its disk or leaves.

## How it showed

A node accepts three orders while its peers are away, and stops. One bit flips in the frame of kind 2 that holds the second. The same batch is sound
in its frame of kind 1, in the same segment. After a restart the node refuses orders for 90 s, and then every subscriber in the venue gets a `gap` in
place of that order.

## The cause

`Index::apply` in crates/store/src/index.rs drops the frames of kind 1 from `unsent` when a later batch of the chain is handed over, even if that
batch does not follow the head. `Shared::find` in chain.rs looks only at frames of kinds 2 and 5, and `Mender` asks only peers, which never had the
batch.

## The fix

When an own batch does not follow the head, the index looks among the frames of kind 1 for the batches between, by their hashes. It notes those as mends, and a read of one gives
it as a replayed batch. Such a copy is retained with its segment, and no longer.

`the_signed_copy_of_an_own_batch_stands_in_for_its_damaged_hand_over` in `crates/store/src/tests/damage.rs` shows it.

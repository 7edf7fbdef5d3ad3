# 13.3: Once a node has given up on one batch, a fault in any earlier batch is told as a gap

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that a read which fails is never taken for retention, and that subscribers get a `gap` only if no peer can give a batch back.

## How it shows

A node loses both copies of an unconfirmed batch, and rightly gives it up. While it runs on, a bit flips in an earlier batch of that chain, which is
confirmed and which every peer holds. The node asks nobody, says `disk_ok`, and its subscribers miss that order. Without the first loss, the same
bit is mended. One run showed the same with a bit that flipped while the node was stopped. By reading,
a read error that would pass goes the same way.

## The cause

`Damage::give_up` in crates/store/src/damage.rs keeps one end for each publisher, and `is_lost` holds for every batch up to that end. That was right
while a hole was given up only for being past retention. Since the fix of bug 9.26 it is also given up when no peer ever had it, which says nothing of
earlier batches. `Shared::find` and `open_hole` in chain.rs then take any fault below that end for a batch that is gone.

## The fix

The log notes just the numbers that it has given up. Damage to any other batch is put to the peers afresh, which takes a second or so even if it is past their retention.

`a_batch_that_was_given_up_says_nothing_of_later_damage_to_earlier_ones` in `crates/store/src/tests/damage.rs` shows it.

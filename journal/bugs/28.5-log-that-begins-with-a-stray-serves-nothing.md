# 28.5: A node whose oldest order of a chain was abandoned in a gap gives a new disk none of that chain

The eighth core tester, a model, found it, in random histories of real daemons. Its grade is Loss. It is a way round the fixes for 2.4 and 11.3.

## The promise

A confirmed order reaches every subscriber (D1). Only orders that are past retention at every witness within reach are a `gap` (D11).

## How it shows

In a venue of five, node 3 has a longer retention. It gets a stray, and is cut off while node 1 starts on a new disk and the other logs wrap. It returns, abandons the stray and takes a gap. Later it retires what precedes the stray.
Node 4 then starts on a new disk, with every peer up. It takes a `gap`, and gets about 870 of the 2,900 confirmed orders that node 3 holds. Without the stray it gets them all.

It needs no longer retention, since a node that was cut off keeps older records than its peers do. With equal logs, each new disk waited 5 s and missed four orders. With one peer of five down as well, it got none of the chain, as in 28.4.

## The cause, before the fix

`Shared::visit_chain` in crates/store/src/chain.rs skips a missed jump only if `after` is where it begins, or inside it. A new disk asks from zero. The first stretch then holds only strays, which are filtered out, and an empty stretch ends the visit.
So node 3 answers with no batch and no floor. The search gives up on it after 5 s, and the poll cannot count it.

## The fix

A visit that meets a stray before it has shown anything now goes on after that stray's jump. A visit that goes backwards already did.

`strays_that_are_all_that_retention_has_left_before_a_gap_hide_nothing_after_it` in `crates/store/src/tests/damage.rs` shows it.

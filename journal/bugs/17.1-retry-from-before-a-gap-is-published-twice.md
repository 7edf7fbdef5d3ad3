# 17.1: A late retry is published twice if its first attempt lies before a gap

The fourth tester of the log, a model, found it. Its grade is Wrong. It is a way round the fix of 3.5, which did not cause it.

## The promise

docs/client-api.md says that a later retry is not published twice, and that a retry under a trader's own id gets its first number "as long as the log holds the order".

## How it shows

A node confirms an order under a trader's own id. It then loses both copies of one unconfirmed batch, so its chain has a gap. Three minutes and a restart later, the order is retried.
It is confirmed under a new number, and subscribers see it twice, although the node still replays the first attempt. Without the damage, the retry gets its first number.

## The cause

`OldOrders::take_turn` in crates/api/src/old_orders.rs takes the end of `Reader::read_back` for the start of the log, and says `Absent`. But a gap ends that visit too, in
`Shared::visit_chain_back`. By reading, the same holds for a gap that a new disk takes in its own chain. `first_needed` in crates/proto/src/publish/past.rs also stops at a gap, so a start may read fewer than the last 4,096 ids.

## The fix

Both searches read again from where a visit ended, until one shows nothing. An order that a known jump has abandoned does not count as published.

`a_search_goes_on_past_a_gap_and_takes_no_abandoned_order_for_published` in `crates/api/src/old_orders.rs` shows it. The like change to a start's reading of ids has no test of its own.
A gap that a new disk takes in its own chain has the form of that test's log, so the search passes it too.

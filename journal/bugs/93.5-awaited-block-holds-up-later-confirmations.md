# 93.5: One awaited block holds up all of a client's later confirmations

A tester of the clients, a model, found it on real daemons. One run with release 0.4.0 did not show it.

## The promise

Orders are confirmed while a quorum of the clerks runs.

## How it shows

Node 4 of four is cut off just after the clerks have had an order with an expiry. Their small tapes wrap, clerk 3 stops, and node 4 returns. It confirms a new client's order at once. But the first client's later orders all end as unknown, even with no expiry. In one run that lasted for the 25 s that were watched. If the first order has no expiry, they are confirmed.

## The cause

Only its block says whether the first order expired. The node has leapt over that block, and awaits it for 90 s while a clerk is silent. `Outcomes::of` so returns `Wait::Block`, and `Finals::tell` in crates/api/src/acks.rs tells a connection's new orders strictly in turn. It waits even after the first order's timeout.

## The fix

`Outcomes::of` now says whether an order's block is yet to come, or lies in a hole before a later order's. An order in a hole is set aside, and is told its outcome when the block comes.

`an_order_whose_block_is_awaited_holds_up_no_later_one` in `crates/api/src/outcomes.rs` shows it.

## State

It is fixed.

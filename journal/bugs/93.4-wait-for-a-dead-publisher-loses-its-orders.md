# 93.4: The wait for a dead publisher costs a subscriber orders that peers held

A tester of the tape, a model, found it on real daemons. The fix of [80.7](80.7-gap-while-the-publisher-restarts.md) caused it. Its entry foresaw this cost, but did not measure it.

## The promise

A confirmed order reaches every subscriber. It is a `gap` only if it is too old for the logs within reach.

## How it shows

Node 4 of four is cut off until the small logs have retired node 3's first orders. Node 3 dies, and node 4 returns. Node 2 then holds about 90 s of node 3's confirmed orders.

Node 4's subscriber reached the newest of them 90 s later. In four runs it had missed 207 of 482, 204 of 482, 475 of 530 and 357 of 522. With node 3 running, it missed 5 of 490 and none of 530. In one run with release 0.4.0 and node 3 dead, it missed none of 458.

## The cause

`Search::awaits_publisher` in crates/proto/src/repair/search.rs waits 90 s for a silent publisher before it gives up the start of a hole. By reading, the node does not fetch the rest of the hole meanwhile, so the peers retire up to 90 s more of it. For the smallest logs, that is all that they hold.

## The fix

While it waits for the publisher, the node fetches the chain's later holes, one drawn at random in each round, and keeps those batches in memory.
`the_wait_for_a_dead_publisher_costs_none_of_the_orders_that_peers_retire_meanwhile` in `crates/proto/tests/venue/gaps.rs` got 131 of 1,800 orders without that. In one run of the tester's script with the fix, the subscriber missed 30 of 562, which that script allows.

## State

It is fixed. A node holds up to 72 MiB of one chain in this way, the oldest first, since peers retire those first.

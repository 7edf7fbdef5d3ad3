# 93.4: The wait for a dead publisher costs a subscriber orders that peers held (open, no test in CI)

A tester of the tape, a model, found it on real daemons. The fix of [80.7](80.7-gap-while-the-publisher-restarts.md) caused it. Its entry foresaw this cost, but did not measure it.

## The promise

A confirmed order reaches every subscriber. It is a `gap` only if it is too old for the logs within reach.

## How it shows

Node 4 of four is cut off until the small logs have retired node 3's first orders. Node 3 dies, and node 4 returns. Node 2 then holds about 90 s of node 3's confirmed orders.

Node 4's subscriber reached the newest of them 90 s later. In four runs it had missed 207 of 482, 204 of 482, 475 of 530 and 357 of 522. With node 3 running, it missed 5 of 490 and none of 530. In one run with release 0.4.0 and node 3 dead, it missed none of 458.

## The cause

`Search::awaits_publisher` in crates/proto/src/repair/search.rs waits 90 s for a silent publisher before it gives up the start of a hole. By reading, the node does not fetch the rest of the hole meanwhile, so the peers retire up to 90 s more of it. For the smallest logs, that is all that they hold.

## The test

`tests/open_bugs/core_finds/wait-for-a-dead-publisher-loses-its-orders.py` shows it.

## State

It is open, and no fix has been tried.

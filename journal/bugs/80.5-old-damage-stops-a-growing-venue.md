# 80.5: One bad bit in an old block keeps a joiner out, and stops its lone founder

A tester of the core, a model, found it. It is fixed.

## The promise

Nodes can start, and orders are confirmed, while a quorum of the clerks runs. A node that cannot get old blocks goes on from a certified checkpoint.

## How it shows

A bit flips in a record's header in the oldest file of a lone founder's tape. The founder goes on confirming. The signers then admit a second member. After 30 s it has no block, and the founder no longer confirms orders either. The tape had under 1,000 blocks.

A flipped bit in an order's bytes did no harm while the founder's log still had that order.

## The cause

`answer` in crates/replica/src/feeder.rs says nothing at all when asked for a block that it cannot read. The joiner so learns neither where the tape ends nor of a checkpoint past the damage. Once it has a session, `SecondCopy` at the founder waits for its disk before it shows any block.

## The fix

A node that lacks a block says where its tape goes on. The joiner takes a checkpoint from there, and then [fetches every block](../holding-the-tape.md) around the lost ones.

`a_joiner_gets_every_block_around_those_that_its_only_peer_has_lost` in `crates/replica/tests/replicas/disks.rs` shows it.

# 8.10: a subscriber that changes nodes is never told of a new holder

The clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise NewHolder says that each subscriber is told once, before the first order under the new key. docs/client-api.md says that a
cursor is valid on any node.

## How it shows

A member's first order reaches only node 2, where a subscriber sees it. The member's node crashes, the signers replace its key, and the new
holder signs that batch again for the other nodes. The subscriber resumes from its whole cursor at node 3, and gets the new holder's orders
with no `key_replaced`. That happened in three runs of three. If it stays with node 2, it is told. journal/announcing-holders.md had
reasoned that this could happen.

With a member that has traded before, the subscriber is told, but nodes give different values of `next`. So subscribers disagree about which
holder made an order.

## The cause

`surely_passed` in crates/api/src/holders.rs takes the holder of the epoch's opening for one that the subscriber has met. `Publisher::open`
in crates/proto/src/publish/publisher.rs signs held-back batches again, an opening included, so that batch has the old signature at one node
and the new one at another.

## The fix

If a subscriber resumes in a holder's first epoch, and another epoch opens within 256 batches, the node announces the holder there. The libraries drop
the event if they have had it. Nodes can still differ on `next` by the batches that were signed twice.
`nor_does_an_opening_that_the_new_holder_signed_again` in crates/api/tests/server shows it.

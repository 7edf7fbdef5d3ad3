# 15.5: Where posts serve every peer, the owner's own subscribers read first

The tester of senders and posts, a model, found it. Its grade is Wrong. It is a way round the fix of [5.11](5.11-order-shows-early.md).

## The promise

docs/how-it-works.md says that the publisher's own subscribers see an order once the first copy should have landed, and that if no peer is credited its whole way, the node goes by the round trips to the peers.

## How it shows

Both peers are behind last links of 10 ms that nothing vouches for, and a post serves both. The owner's own subscriber has each order 9 ms before any peer, while the owner says `fair`.
With no post, it has each order 1 ms after the first peer.

tests/open_bugs/hosts/own-subscribers-read-before-a-posts-peers.py shows it.

## The cause

`Audience::first_landing` in crates/proto/src/publish/audience.rs looks only at the peers that the owner serves itself. If there are none, `Publisher::handle_booked` in publisher.rs
releases the batch at its instant and the guard, and does not use `first_landing` at all.

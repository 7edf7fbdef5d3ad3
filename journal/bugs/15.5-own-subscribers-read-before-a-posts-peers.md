# 15.5: Where posts serve every peer, the owner's own subscribers read first

The tester of senders and posts, a model, found it. Its grade is Wrong. It is a way round the fix of [5.11](5.11-order-shows-early.md).

## The promise

docs/how-it-works.md says that the publisher's own subscribers see an order once the first copy should have landed, and that if no peer is credited its whole way, the node goes by the round trips to the peers.

## How it shows

Both peers are behind last links of 10 ms that nothing vouches for, and a post serves both. The owner's own subscriber has each order 9 ms before any peer, while the owner says `fair`.
With no post, it has each order 1 ms after the first peer.

## The cause, before the fix

`Audience::first_landing` in crates/proto/src/publish/audience.rs looks only at the peers that the owner serves itself. If there are none, `Publisher::handle_booked` in publisher.rs
releases the batch at its instant and the guard, and does not use `first_landing` at all.

## The fix

For each peer that a post serves, the owner now notes how much of the post's way to it earns no credit. That way is half of the post's echo from the peer.
If the owner serves nobody itself, its subscribers wait for the least of those. A liar can slow only its own answer, and `max_delay` caps the wait.

With no echo, the first fix took what the owner's own way to the peer has over its way to the post. That is too low for a peer that does not lie beyond its post, and own subscribers still read first.
Owner and post time the same router, so the owner now adds to the post's leg what its own way to the peer has beyond that router. If either has not timed it, the way is taken to lead through the owner, which errs late.
`own_subscribers_wait_though_the_way_to_a_post_is_longer_than_to_its_peers_routers` shows that case, which was not run on real daemons.

The test is `own_subscribers_wait_for_the_first_copy_though_posts_serve_every_peer`. On real daemons, in one run, the own subscriber read 0.6 ms after the first peer.

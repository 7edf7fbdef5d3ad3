# 5.11: an order shows early (open)

**Found by** the fairness tester, a model, on real daemons at 44c44f3, and in the project's own records.

## The publisher's own subscribers
With last links of 10 ms that nothing vouched for, they had each order 8.7 ms before the first copy reached a peer. The release went by the credits, which leave such links out.
It now also waits for the soonest landing that the peers' own round trips imply, and in one run they had it 1.1 ms after. A liar can slow only its own answer, the soonest of all counts, and `max_delay` caps the wait.
Own subscribers wait that much longer, and only where no peer is credited to within 1 ms. It takes half of each round trip, so a route that is slower outward still shows the order early by the difference.
The test is `own_subscribers_wait_for_the_first_copy_to_cross_a_last_link_that_earns_no_credit`.

## Open: a post's host reads early
`a_posts_host_has_no_order_before_its_peers_do` is expected to fail. In it a post has a batch 11 ms before its instant.

**One post cannot be kept from reading.** A member reads an order from the post's datagram and what it had before. Whoever controls the post and any one member that it serves has both, and so can read as soon as the post could make that datagram.
Sealing each copy for its peer at the owner changes nothing, since anyone who could trade on an order is a member or works with one. The post must be able to make the datagram before the instant, by its leg.
The only way out is that the member needs something more, which comes later and from another host. If that host is the owner, the long way is timed again and the post is useless. If it is another firm's post, that is
[borrowing](../borrowed-posts.md), which exists. The same argument then holds for any set of lenders whose shares open a batch, and tests/attacks/posts.rs shows that.

What can change is the lead. Of the 10 ms or so, 5 are a cushion against stalls and 2 are slack, and without them a short stall makes a whole town late. They were left as they are.

## Open: a batch's size shows early
`no_peer_learns_the_size_of_a_batch_that_is_too_large_to_send_at_its_instant` is expected to fail. In it a peer has the sealed body 2 ms before it can read it.

**The link cannot carry a cure.** A link of 25 Gbit/s sends 3.1 MB in a millisecond, which is 3 KB for each of 1,000 peers in one town. A batch may have 32 KB. So either peers read a large batch up to 10 ms apart, or most of its bytes come before the instant.
Sending whole copies only [was built and measured](../relays.md#direct-against-relayed): in simulation it had six times the head start, and refused 1.3% of orders.

Bytes that come early show that the batch is at most that large. They tell nothing only if as many come whatever is published, and when nothing is. That is 32 KB every 3 ms from each publisher to each peer, or 87 Mbit/s.
With 4,000 members that may publish, each would have to receive 350 Gbit/s. Padding to a few sizes would blur the size, but would still show who is about to publish a large batch, and was not built.

A borrower's sealed body leaves at once, so near peers see its size up to 150 ms early. Timing the bodies would need their one-way delays, which a borrower lacks. It could safely hold each until a whole round trip before the instant,
but a peer halfway round would still have it about 75 ms early, by arithmetic. That was not built.

## State
- The publisher's own subscribers are fixed.
- No fix is possible for the host of a single post.
- For a large batch's size, whole copies were built and failed, and no link could carry the padding. A borrower's body must come before the instant by whatever it cannot know of the way, so holding it back could only shorten the warning.

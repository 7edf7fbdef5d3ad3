# 83.3: An owner of four posts times some peers through its own queue (open)

A model found it by [putting back](../restored-tests.md) a test that had been eased. The figures are simulated, from one seed.

**How it shows.** A neighbour fills an owner's uplink for 20 ms in every 50. With 60 posts and with lenders, the owner leaves every peer to them, and the head start is 0.84 ms at p99. With four posts it sees the queue, but still times 10 of its 39 peers itself, with lenders or without. The head start is then 10 ms at p90.

**Cause.** Two owners sit in a city that has no post. Their nearest post is 6.5 ms from their neighbours, and so is sooner than a queue of 10 ms. But it had never timed most of them, since the search tried only posts that might be nearer than the owner. Those two owners also lend, so that borrowers' orders were late there too.

**What was tried.** A post was made to stand by for the owner's own peers, if it was within 15 ms or the depth of the queue. The most peers that any owner kept fell from 10 to 7, and the head start stayed at 10.2 ms at p99. In a like run before the change, 7 was the count of an owner whose uplink held no queue, so the test may ask too much there. What is left of the head start was not traced. The change was taken out, since an owner with no peers of its own would say `fair` over that.

**The fix.** That attempt had been right, and the test had hidden it. The seven peers were those of an owner with no queue, and a p99 over three seconds measured only the hand-over. The search now tries every post that would be sooner than the owner with its queue. Both queued owners then keep no peer.

| Head start, with lenders | p90 | p99 | p99.9 |
|---|---|---|---|
| Before, over 20 s | 10.2 ms | 10.4 ms | 10.4 ms |
| After, over 4 s | 0.43 ms | 22 ms | 26 ms |
| After, over 20 s | 0.43 ms | 0.49 ms | 10.1 ms |
| After, over 200 s | 0.42 ms | 0.48 ms | 0.55 ms |

The worst order of the longest run had 31 ms. Without lenders the p90 is as good, and the p99 stays at 10.1 ms. That is probably the publishers that have no posts, but it was not traced.

**What failed.** Posts within 15 ms were made to time the owner's peers before any queue, so that they would be ready. The p99 over 4 s was still 10.3 ms, so that was not kept.
Handing every peer to any post, however far, did no better over 20 s. It would also let a neighbour push peers onto long and lopsided legs.

`an_owner_of_four_posts_leaves_every_peer_to_them_too` in `tests/attacks/way_out.rs` holds the fix. It no longer asks an owner with no queue to give its peers up.

## State
The lasting skew is fixed. The hand-over can outlast the first second, and its few worst orders are farther apart than before. One attempt at that failed, and `four_posts_take_over_within_a_second` is expected to fail, with the old limit.

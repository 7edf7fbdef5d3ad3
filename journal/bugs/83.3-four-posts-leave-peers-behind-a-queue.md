# 83.3: An owner of four posts times some peers through its own queue (open)

A model found it by [putting back](../restored-tests.md) a test that had been eased. The figures are simulated, from one seed.

**How it shows.** A neighbour fills an owner's uplink for 20 ms in every 50. With 60 posts and with lenders, the owner leaves every peer to them, and the head start is 0.84 ms at p99. With four posts it sees the queue, but still times 10 of its 39 peers itself, with lenders or without. The head start is then 10 ms at p90.

**Cause.** Two owners sit in a city that has no post. Their nearest post is 6.5 ms from their neighbours, and so is sooner than a queue of 10 ms. But it had never timed most of them, since the search tried only posts that might be nearer than the owner. Those two owners also lend, so that borrowers' orders were late there too.

**What was tried.** A post was made to stand by for the owner's own peers, if it was within 15 ms or the depth of the queue. The most peers that any owner kept fell from 10 to 7, and the head start stayed at 10.2 ms at p99. In a like run before the change, 7 was the count of an owner whose uplink held no queue, so the test may ask too much there. What is left of the head start was not traced. The change was taken out, since an owner with no peers of its own would say `fair` over that.

**The second attempt.** Commit 8b030f99 has the search try every post that would be sooner than the owner with its queue. Both queued owners then keep no peer, and the seven that remain are those of an owner with no queue. What is left of the head start is the hand-over, which is all that a p99 over 4 s measures.

| Head start, with lenders | p90 | p99 | p99.9 |
|---|---|---|---|
| Before, over 20 s | 10.2 ms | 10.4 ms | 10.4 ms |
| After, over 4 s | 0.43 ms | 22 ms | 26 ms |
| After, over 20 s | 0.43 ms | 0.49 ms | 10.1 ms |
| After, over 200 s | 0.42 ms | 0.48 ms | 0.55 ms |

The worst order of the longest run had 31 ms. Without lenders the p99 stayed at 10.1 ms, which was not traced. Having posts within 15 ms time the owner's peers before any queue left the p99 over 4 s at 10.3 ms.

That commit is reverted, because `a_sender_with_no_other_way_out_says_that_its_uplink_is_why_it_is_degraded` failed with it. That test expects an owner of two distant posts to blame its uplink. They may now rightly take all its peers, or it may say `fair` falsely. Measuring its head start would tell which.

`an_owner_of_four_posts_does_so_too` in `tests/attacks/way_out.rs` is expected to fail.

## State
It is open. The cause is traced. The second attempt ended the lasting skew, but made the hand-over worse and failed another test.

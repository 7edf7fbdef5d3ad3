# 83.3: An owner of four posts times some peers through its own queue (open)

A model found it by [putting back](../restored-tests.md) a test that had been eased. The figures are simulated, from one seed.

**How it shows.** A neighbour fills an owner's uplink for 20 ms in every 50. With 60 posts and with lenders, the owner leaves every peer to them, and the head start is 0.84 ms at p99. With four posts it sees the queue, but still times 10 of its 39 peers itself, with lenders or without. The head start is then 10 ms at p90.

**Cause.** Two owners sit in a city that has no post. Their nearest post is 6.5 ms from their neighbours, and so is sooner than a queue of 10 ms. But it had never timed most of them, since the search tried only posts that might be nearer than the owner. Those two owners also lend, so that borrowers' orders were late there too.

**What was tried.** A post was made to stand by for the owner's own peers, if it was within 15 ms or the depth of the queue. The most peers that any owner kept fell from 10 to 7, and the head start stayed at 10.2 ms at p99. In a like run before the change, 7 was the count of an owner whose uplink held no queue, so the test may ask too much there. What is left of the head start was not traced. The change was taken out, since an owner with no peers of its own would say `fair` over that.

`an_owner_of_four_posts_does_so_too` in `tests/attacks/way_out.rs` is expected to fail.

## State
One fix was built, and was not enough.

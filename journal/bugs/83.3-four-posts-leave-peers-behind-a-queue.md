# 83.3: An owner of four posts times some peers through its own queue (open)

A model found it by [putting back](../restored-tests.md) a test that had been eased. The figures are simulated, from one seed.

**How it shows.** A neighbour fills an owner's uplink for 20 ms in every 50. With 60 posts and with lenders, the owner leaves every peer to them, and the head start is 0.84 ms at p99. With four posts it sees the queue, but still times 10 of its 39 peers itself, with lenders or without. The head start is then 10 ms at p90.

**Cause.** It was not traced. The test first covered 4 posts, then 2, and then only 60. Another test expects an owner of two distant posts to say `degraded`, so my guess is that an owner keeps the peers that its posts would reach too late.

`an_owner_of_four_posts_does_so_too` in `tests/attacks/way_out.rs` is expected to fail.

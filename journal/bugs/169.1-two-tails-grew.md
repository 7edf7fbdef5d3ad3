# 169.1: Two tails were longer than in 0.4.0

**How it showed.** [The figures](../../docs/figures.md#one-real-node-among-4000) ran both releases in turn. The busiest publisher's copies left later at p99 in all three pairs, and so did the hand-over of a node that is its venue's only clerk.

**The publisher's tail** has been traced and mended, as [the busiest sender](../the-busiest-sender.md) describes.

**The clerk's** was not the log's syncs or the allocator, as was first guessed. The kernel kept moving the core thread onto cores that the node's other threads used. A helper that was invited to read, which 0.4.0's did not do, then kept the core until the scheduler's next tick.

**Fix.** The core thread holds on to its core, and moves the other threads at once when it has had to leave. On a quiet machine the clerk's p99 fell from 2.2 ms to 0.7. [The seat](../the-seat.md) has the runs.

**Test.** `threads_leave_the_seat_wherever_it_moves_unless_they_have_been_pinned`, in crates/sys. Only a timing shows the tails themselves.

A member also took about 214 MiB, against 153. That has not been traced, and it still takes 200 to 230.

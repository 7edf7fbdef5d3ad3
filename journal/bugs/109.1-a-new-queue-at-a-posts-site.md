# 109.1: a new queue at a post's site makes the other sites that it serves late (open)

**Found by** a developer, a model, by tracing a simulated run at the full size and rate.

**How it shows.** On seed 10301 the head start without the peers behind a queue was 23.4 ms at p99. The limit is 5 ms, and the goal 2.5.

**Cause.** A post stands inside one site, and serves the other sites of its city too. A member of that site can fill the site's link. An inward queue of 30 ms makes each batch reach the post 23 ms too late, until the owner has heard of it. An outward queue delays every copy that leaves the site, and a dense fleet may not credit it. By the code, inward pulses that meet under two of the ten beats in a second are never allowed for.

**Attempt.** The two nearest posts both sent to each peer. That gave 6.3 ms among 4,000, and left the 22 ms among 1,200 as it was. [Posts under load](../posts-under-load.md#a-second-seed) has the figures, and the other options.

**Test.** `a_new_queue_on_the_way_to_a_post_makes_nobody_late_while_another_post_is_as_near` in crates/proto/tests/venue/post_links.rs is expected to fail.

## State
It is open. One fix was built and measured, and missed the limit.

A post can now have a [twin](../twins.md), which takes over the other sites. Its head start has not been measured, and a post with no twin is as before.

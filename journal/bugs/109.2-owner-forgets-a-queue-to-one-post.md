# 109.2: an owner forgets within a second that the way to one post has held a queue (open)

**Found by** a tester, a model, in the control of [101.3](101.3-borrower-misses-a-pulsed-queue.md).

**How it showed.** The way to a post took 40 ms longer for about 0.3 s in each second. That post's peers read 31 of 600 orders over 15 ms late, under `fair`.

**Cause.** A haul was the second slowest of ten beats, so a calm of about 0.8 s wiped a queue out. The next pulse then made batches late until two beats had met it, and the post had told the owner. A post calls itself late only from one batch in ten. The owner kept a slow haul for a minute only if most posts had one at once.

**The attempt.** In bf085a92 it did so for each post by itself. The old rule was meant to stop one post's host from having itself fed sooner, but that host reports the haul, and so always could. Every slow haul of the minute is kept, so the end of the longest leaves no gap.

**Cost.** After two slow beats in a second, that post's host can read each batch that much sooner for a minute. If it is the farthest post, every order waits as much longer.

**Test.** `a_queue_that_comes_and_goes_on_the_way_to_one_post_makes_its_peers_late_only_once` in crates/proto/tests/venue/post_links.rs. Without the fix, 42 of 430 orders were late, and the owner was `degraded` at the end.

**Why it was taken back.** A second tester put one queue of 150 ms on the way to a post, for 0.3 s. For a minute afterwards that post's host could read each order 157 ms early, and the hold rose from 64 to 209 ms, all under `fair`. An early read is worse than the lateness that this cured. A second attempt, 0d8f987b, changed the verdict alone. It passed `no_owner_is_fair_while_a_queue_to_one_post_comes_and_goes`, where 515 orders otherwise go under `fair`, but it let busy members degrade a publisher, as [112.1](112.1-fair-between-two-polls.md) tells.

**Fix, for the verdict.** A post also calls itself late while bursts that are over 5 ms late [recur](../stragglers.md). Nothing but the verdict reads that, so no post is fed sooner. `no_owner_is_fair_while_a_queue_to_one_post_comes_and_goes` passes.

## State
The wrong `fair` is fixed. It is open for the lateness itself: each pulse still makes some orders late at that post, and the owner now says `degraded`.

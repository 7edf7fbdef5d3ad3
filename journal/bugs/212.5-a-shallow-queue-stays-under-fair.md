# 212.5: A queue that comes and goes stays under `fair` if it is under 10 ms deep (open)

A model found it by reading. It is what is left of [112.1](112.1-fair-between-two-polls.md), which was closed, and the manual had it only as a condition.

**How it shows.** A queue on a publisher's own routes makes over half of its peers 8 ms late for 0.3 s of each 1.1 s. That is 13 times the goal for a head start, and the publisher goes on saying `fair`.

**The cause.** A member proves that it [straggles](../stragglers.md) only by copies that are over 10 ms behind its quickest, so that its own host's stalls do not count. The polls of clocks go by each member's quickest copies, which the queue spares.

## State
It is open, and no fix has been tried. `so_does_a_pulsed_queue_of_under_ten_milliseconds` in crates/proto/tests/venue/standing.rs is expected to fail.

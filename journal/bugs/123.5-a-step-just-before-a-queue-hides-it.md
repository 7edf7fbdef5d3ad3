# 123.5: A step of the clock just before a queue hides that queue

[The journal](../own-side.md) named this as what the fix of 76.2 left. It was shown in virtual time only: a step of 40 ms raised by 40 ms the offsets that the estimator sees, which is just what a queue on the way in does. The estimator then gives its neighbours no margin for a queue on the way out.

No rule inside the estimator can help, since its inputs are the same. But the node knows when its own time has stepped.

**Fix.** `Leaps` sums the steps ahead of the node's own time, and the core takes that sum off every offset that it gives the estimator. Offsets on the monotonic clock had been rejected, since a step back that the whole venue takes would raise them. Leaving out only the steps ahead has no such case: when the whole venue steps ahead, every offset falls, and a fall hides nothing.

**What is left.** A route in that grows just as a queue begins still reads as an inward queue, and so does a slew ahead.

**Test.** `a_step_ahead_of_a_nodes_own_time_raises_no_offset` in `crates/proto/tests/venue/post_clocks.rs`.

## State
It is fixed.

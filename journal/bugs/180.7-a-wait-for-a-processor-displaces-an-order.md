# 180.7: An order is displaced if its node waits 2 ms for a processor

An audit by a model found that the promise had been narrowed to leave this out, after [a run](../checking-places-firms-and-time.md) on a very busy machine had displaced 37% of its batches.

**Cause.** A batch's instant is fixed when it closes, and its notices leave at the end of that turn. The hold of a node at the venue's edge has 2 ms to spare for that. This is read from the code: the run did not record when the notices came.

**Fix.** The driver tells the core when the notices have left. The hold allows for the worst such delay of late, beyond the first millisecond and up to 100 ms, and that allowance halves every 5 s. A node that is nearer to the clerks than the venue's reach uses its slack first.

**What it costs.** A node that is short of a core holds its own orders longer, by its own delays. That came to 20 to 80 ms for busy publishers on starved machines, so notices now leave [before the rest of the turn](../the-busiest-sender.md#what-the-last-fixes-cost).

**What is left.** The first delay after a calm spell, or one that is longer than the recent ones, can still displace its batch. No hold can know of it beforehand. Among more than 70 clerks another thread sends the notices, and its wait is not counted.

**Test.** `a_node_that_has_waited_for_a_processor_allows_for_that_in_its_hold_and_then_forgets_it`.

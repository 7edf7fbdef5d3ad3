# 181.11: A node that is cut off calls blocks too old that every peer holds

A tester, a model, found it on real daemons.

**How it showed.** A node with a new disk had leapt to the tape's end, and was cut off for 95 s while it fetched the rest. A waiting reader was told `too_old`.

**Cause.** The 90 s for which readers wait ran on while the node heard nobody, or was paused. The log had that fault as 124.1, and the tape did not get its fix.

**Fix.** The replica is told the core's own word on when the node has been running and in touch, which the log's searches go by. Only that time counts, and only a round of questions that lay within it can be the last. The word has an end as well as a start, so that a thread which wakes from a pause before the core does counts none of the pause.

**Test.** `time_out_of_touch_does_not_count_against_the_blocks_that_it_awaits`, in `crates/replica/tests/replicas/patience.rs`.

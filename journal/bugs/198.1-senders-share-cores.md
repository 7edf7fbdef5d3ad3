# 198.1: A third of the sending threads miss each crowd

A model found it, in a trace of the busiest publisher's sending threads.

**How it showed.** A crowd took 320 us, where its work would take 16 threads about 200.

**Cause.** The kernel woke five or six threads on cores that other senders had, and left other cores idle.

**Fix.** Each thread but the first two keeps to a core of its own. [The busiest sender](../the-busiest-sender.md) has the figures.

**Test.** `threads_that_keep_apart_share_no_core_with_each_other_or_the_seat`.

# 74.9: after a start, a retry is unknown if its block has left the tape (open)

The developer, a model, saw this while fixing [74.2](74.2-retries-get-no-outcome.md).

**How it shows.** An order with an expiry is confirmed. Its node restarts, and its tape retires that block, both within 90 s. A retry then ends as unknown, where the promise Retry gives it its number. Nothing is published twice, and no outcome is false. It takes a tape that holds under 90 s, and the default holds at least seven minutes at the full rate.

**Cause.** The node keeps outcomes only in memory.

**What is left to try.** No fix was tried. A file of outcomes would cover a restart, but not a new disk, or an order that was placed while its node was down. Keeping 90 s of every tape would cover all three, but the tape must give way to the log on a short disk.

**Test.** `an_outcome_outlasts_both_its_block_and_a_start_of_the_node` in `crates/api/src/outcomes.rs` is expected to fail.

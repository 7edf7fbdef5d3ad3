# 83.21: 256 real nodes miss the targets (open, no test in CI)

A model that read [an earlier account](../machines-with-the-tape.md) found that it had no number. It was not run again.

**How it shows.** Among 256 real nodes at the full rate and under attack, the head start was 30 ms at p99.

**Cause.** The cause was not traced. That run also refused 0.19% of its orders, and 199 ended as unknown.

No fix has been tried since, and no test is expected to fail for it.

# 83.10: A reused id is told `confirmed` (open, no test in CI)

A model that read [an earlier account](../steady-clocks.md) found that it had no number. It was not run again.

**How it shows.** For 90 s after a node starts, an order that reuses an old id with the same bytes can be told `confirmed`, and not be published.

**Cause.** The node cannot tell it from a retry. The manual forbids such reuse.

No fix has been tried since, and no test is expected to fail for it.

# 77.8: Over 0.1% of honest orders are still late on lopsided routes (open, no test in CI)

A model found it while [measuring the fixes](../cost-of-one-time-and-one-tape.md), with seven real daemons on `routed`.

**How it shows.** The tape marked 0.66 to 0.74% of the orders late, where release 0.4.0 had 0.79 to 4.7%. With auctions, 9 runs of 15 had 0.28 to 0.57%, and 4 took 1.7 to 1.9 s to become final at p99.

**Cause.** It is not traced. I had expected 77.1 to mend it, but the holds were the same in both builds, so that bug did not bear on this venue. The next step is to count, at each desk, whether the notice or the batch was late or lost.

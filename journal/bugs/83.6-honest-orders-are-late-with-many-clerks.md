# 83.6: Honest orders are placed late in large venues (open, no test in CI)

A model that read [an earlier account](../machines-with-the-tape.md) found that it had no number. It was not run again.

**How it shows.** With 31 real clerks, up to 0.8% of honest orders were placed `late`, and 31% among 192 nodes under attack.

**Cause.** The cause was not traced. The goal is 0.1%. Those runs came before the fixes in [A notice's delay](../a-notices-delay.md), and were not repeated.

No fix has been tried since, and no test is expected to fail for it.

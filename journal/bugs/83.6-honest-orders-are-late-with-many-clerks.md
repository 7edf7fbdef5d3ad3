# 83.6: Honest orders are placed late in large venues

A model that read [an earlier account](../machines-with-the-tape.md) found that it had no number.

**How it shows.** With 31 real clerks, up to 0.8% of honest orders were placed `late`, and 31% among 192 nodes under attack.

**Cause.** The cause was not traced. The goal is 0.1%. Those runs came before the fixes in [A notice's delay](../a-notices-delay.md), and were not repeated.

## State

It does not show on hosts with time to spare. [Run again](../the-old-workload.md#more-daemons) after those fixes, 31 real clerks on 20 cores placed under 0.01% of 22,000 orders late, in one run.

On 12 cores, which they filled, it was 52%, and in larger overloaded venues over 97%. Strained hosts send no notices, which stays open as [83.5](83.5-flooded-publisher-loses-its-place.md). The 192 nodes under attack may have met the same, but that run was not repeated.

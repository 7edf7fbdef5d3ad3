# 83.21: Large real venues miss the targets (open, no test in CI)

A model that read [an earlier account](../machines-with-the-tape.md) found that it had no number. It was not run again.

**How it shows.** Among 256 real nodes at the full rate and under attack, the head start was 30 ms at p99.

**Cause.** The cause was not traced. That run also refused 0.19% of its orders, and 199 ended as unknown.

Since then, one simulated run of that size, rate and attack on hosts of their own, with seed 10302, also gave 30 ms. There it was the depth of the queues into honest members' sites, and without those members it was 3.3 ms. That does not explain the real run, which gave 29 ms without them. That run needs 96 machines, so it could not be repeated.

[Later runs of 1,000 and 4,000 daemons](../thousands-of-daemons.md) missed by seconds. Their slowest readers were on machines that lost much of their time to their hosts, and the lab was itself about 100 ms late at p99.

**Only a cluster shows it.** The benchmark is `bench/lab/large.py full`, whose help gives the steps.

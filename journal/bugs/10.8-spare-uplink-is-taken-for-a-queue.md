# 10.8: a listed sender on a spare uplink sends its near peers' copies early

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Open.** Its grade is Wrong.

## The promise
Each order lands on every peer at the same instant. docs/distance.md says that a queue in the sender's uplink is taken out of its other round trips, and that each cause's remedy cures it.

## How it shows
Every router and host answers. The publisher's router moves to a spare uplink of 40 ms, and its listed anchor still answers, by way of the core. Its near peer is then credited nothing, and reads 14 ms before the others. `peers` calls every peer late, and says that their last links are false, though those facts are true. It showed in 2 runs of 2. With a spare uplink of 15 ms the gap was 5 ms for the 80 s that were watched, and the publisher said `degraded`. The control, in which the anchor is cut off, reads within 0.1 ms.

## The cause
`Uplink::sample` in crates/distance/src/listed/uplink.rs takes all that the echo to the sender's own anchor has grown by for a queue, though the way out no longer passes that anchor, and that echo has grown by more than the other round trips. `release_held` and `sample` in timing.rs take it off each of those and stop at zero, so the nearest peers lose less credit than the rest. A round trip that is shorter than the supposed queue disproves it, but nothing notices that.

## Tests
tests/open_bugs/fairness_finds/spare-uplink-is-taken-for-a-queue.py shows it.

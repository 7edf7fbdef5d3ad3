# Many machines, with the tape

[The earlier runs](machines.md) had no clerks and no watchers. Each question here was written down before its run. The machines are rented VMs with 8 cores, joined by tunnels that use those cores.

## What one machine leaves open
On 32 quiet cores, [100 daemons at 1,000 orders/s](first-run-with-the-tape.md) take 22.6 cores, and [31 at 20,000 orders/s](tape-targets.md#31-real-clerks-in-one-city) wait for a core almost as long as they run.
So one machine cannot carry 256 daemons at that flow, nor 4,000 at any. I repeated the first run beside nine builds. It got 10 cores and collapsed, which says nothing of the product.

Four hubs on loopback, with 12 daemons under `host-only`, kept every promise through the loss of one hub and a partition. The report could not say whether every order was final everywhere, so `--check` now reads one node's whole tape,
and compares the last block's hash at every honest node.

## A small step first
**The question.** Does the lab still run across machines, how many daemons does a machine hold at 20,000 orders/s, and how should their threads be seated? The last large run blamed the seating, and never tried another.
36 daemons on 12 machines should answer that, for about 15 core-hours.
192 daemons at 2,000 orders/s on the same machines then show whether 16 to a machine can hold, as 4,000 daemons would need.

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

**The answer** cost 9 core-hours. Each row is one run of 8 s under `host-only`, with the product of 891fc32b. Every order was final everywhere, and none was refused. Times are in ms, at p50 / p99.

| Daemons, orders/s | Seating | Unqueued head start, less the lab's lateness | Hand-over | Marked late | Confirmed in |
|---|---|---|---|---|---|
| 36, 20,000 | As it was: pinned in turn, and all but the senders at idle priority | 0.20 / 13 | 0.59 / 69 | 16% | 1,140 / 3,430 |
| | A core for each core thread | 0.19 / 28 | 0.59 / 41 | 3.9% | 2,940 / 6,510 |
| | Nothing pinned | 0.19 / 45 | 0.68 / 41 | 6.1% | 670 / 957 |
| | **Nothing pinned, and one priority** | 0.29 / 10 | 0.44 / 29 | 1.6% | 759 / 1,060 |
| 192, 2,000 | As it was | 0.35 / 4.3 | 0.61 / 53 | 31% | 833 / 1,910 |
| | **Nothing pinned, and one priority** | 0.67 / 5.8 | 0.40 / 21 | 29% | 1,510 / 4,530 |

The machines were two thirds busy. Their hosts kept 3 to 10% of the median machine's time, and up to 47% of the worst one's, which matters more than any seating. So the plainest one goes forward.
Bundles took 5 to 16 ms at p99 to cross between machines, so districts are 10 ms apart from here on.

## Does a real venue carry the full flow?
**The question.** Do 256 daemons, 31 of them clerks, carry 20,000 orders/s under `host-only`, with under 0.1% refused and every order final everywhere? Is the head start within 1 ms at p50 and 5 ms at p99?
The tape fell seconds behind in three of the small runs, so I also want to know whether that grows over 30 s. A daemon takes 1.07 cores, and a machine has six beside its hub, so that is 96 machines, or about 65 core-hours.

**It failed.** No promise was broken, and none of 109 million copies was missing. But 3.7% of the orders were refused, and confirmation took 4.3 s at p50 and 17 s at p99. The head start was 1.5 ms at p50 and 138 ms at p99.
The run cost 45 core-hours, and I lost 42 more by not giving the machines back in the same breath as I fetched the results.

## Why does the tape fall behind?
**The question.** Is it the flow, or one of the attacks? One shared machine cannot say: 36 daemons under this attack left its hub half a second late. So the twelve machines play the attacks on orders one at a time, for about 8 core-hours.

**It is no attack.** 40 daemons carried 20,000 orders/s for 15 s, five times, while I read each node's status four times a second. Twice the tape made no block for 5 to 7 s, after one leader had missed a view.
A leader takes in 8 MB of reports a second. Its successors were sent the whole backlog, of 17, 42 and then 60 MB, and each put it all in one proposal of about 700 KB, which is 22 MB to 30 clerks. Each timed out in turn, until the timeouts had doubled.
The clerks now send a short page of reports, and a term begins with small proposals.

In the large run, 25 members also stayed behind the clerks for 6 to 47 s. One that lacked a single batch fetched whole entries, more slowly than the tape grew. That is bug 67.4.

The refusals were all but 26 at the busiest publisher. It sent 2 Gbit/s, with bursts of five times that, because it had been told of a link of 10 Gbit/s. Its hub and tunnel fell 133 ms behind. With `--link-mbit-s 1000` the 40 daemons refused 0.12% in every run, so that is too low.

## The full flow again
**The question** is the first one again, on the same seed and as many machines, with those mends. The daemons are told of links of 2 Gbit/s, which is what a tunnel was seen to carry, and the hubs run at a higher priority.

**The tape was mended, and my guess about the link was wrong.** Every order that was taken was final everywhere, in 0.71 s at p50 and 2.6 s at p99. But 10.7% were refused: 49,664 at the busiest publisher, and 6,084 at the next, whose host kept 37% of its machine's time.
I had expected a slower link to turn the busiest to relays. It still sent 1.6 Gbit/s for two thirds of its orders. That publisher needs more than a rented machine with a hub and a tunnel can give it, and no larger one can be had in a cluster.

## An even flow, and failures at its peak
**The questions.** If the refusals are that one machine's, the same rate spread evenly over the members should have none. This is another workload, and does not replace the miss above. After 30 s of it, a clerk's machine loses power for 5 s, and then Asia is cut off for 10 s.
Is any promise broken, and are the others timely within 5 s? An even flow has three times as many batches, so it gets two daemons to a machine: 130 machines, or about 90 core-hours.

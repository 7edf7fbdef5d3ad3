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

**The orders held, and the tape did not.** None was refused before the cut, no promise was broken, and the others were 98.7% timely or better in every phase. But the tape advanced at 13% of real time from the first second, so 92% of the orders that were taken ended as unknown.

## The last run
**The question** is the first one, as written, on the final code: the uneven flow, on the same seed, with the default link. The same two faults follow its 30 s. To give the busiest publishers what a rented machine can, I take 112 machines,
keep the 96 whose hosts take least of their time in a trial of 5 s, and give the best to those publishers. That is about 90 core-hours.

```sh
evencast lab run --nodes 256 --rate 20000 --seed 5201 --vouch all --pin-subnets --attack host-only --no-twin --scenario bench/lab/peak-faults.toml \
    --district-gap 10 --couriers 1 --check 4 --start-limit 120 --start-anyway --dir /dev/shm/lab --machines a:7000,b:7000,... --place N
```

**It came closer, and still missed.** This is one run of f33efab1. The seed is the one that the mends were made on. Every node was fair after 19 s. Times are in ms, at p50 / p99, over the steady 30 s.

| | Target | First run | Links of 2 Gbit/s | Last run | Simulated |
|---|---|---|---|---|---|
| Refused | 0.1% | 3.7% | 10.7% | **0.19%** | None |
| Head start | 1 / 5 | 1.5 / 138 | 2.3 / 87 | **1.9 / 30** | 0.69 / 8.3 |
| Without queued peers | | 1.3 / 138 | 2.0 / 87 | 1.7 / 29 | 0.67 / 6.0 |
| Raw, less the lab's lateness | | 0.52 / 79 | 0.75 / 69 | 0.86 / 24 | |
| The lab's lateness, over the whole run | | 0.013 / 2.1 | 0.012 / 2.8 | 0.012 / 0.86 | |
| Added delay | 15 at p99 | 14 / 317 | 14 / 203 | **14 / 98** | 14 / 75 |

No head start here counts, since colluders' queues alone put the added delay over its limit. The simulated column is `sim run` of the same commit and seats, with `--districts 96 --shared-hosts --send-threads 2`.

**Why the two disagree.** At p50 the lab's lateness is most of the gap: an order is judged by its third-latest copy, and bundles took 8 ms at p99 to cross. At p99 the hosts kept 5% of the median machine's time and 35% of the worst one's,
which I take to stall senders for longer than `--shared-hosts` does. I did not prove that. The simulator misses 5 ms too, on such hosts.

Of the 4,183 orders that were refused for overload in the whole run, 4,148 were the busiest publisher's. Its machine sent 2.3 Gbit/s and 354,000 packets a second on average, through one hub thread and a tunnel. The simulated one has 25 Gbit/s to itself.
**Relays cannot help it in this lab.** With every batch relayed, the simulated publisher still sends 1.5 Gbit/s where districts are 2, 4 or 10 ms apart. A group needs six near peers, and a district has three. I should have checked that before the second run.

| Phase | The others' timely share | Their head start | Everyone's timely share |
|---|---|---|---|
| Steady, 30 s | 97.8% | 2.7 / 38 | 98.3% |
| A machine with three clerks is down for 6 s of 20 | 98.2% | 2.0 / 37 | 98.3% |
| Asia is cut off, 10 s | 98.1% | 1.4 / 25 | 65.1% |
| The next 5 s | 98.6% | 1.8 / 34 | 87.0% |
| The last 15 s | 99.0% | 1.7 / 30 | 98.9% |

**No promise was broken**, and none of 290 million copies was missing. The faults made the others no less timely, but they were under 99% even before. Some node was still 5 s behind at p99 in the last phase.
The tape lagged by under 3 s at a clerk that was never cut off, and confirmation took 0.79 s at p50 and 6.0 s at p99. 1,354,173 orders were confirmed, and 199 ended as unknown. All 218 honest nodes had the same last block.

Three things weaken this run:

- I left the lost machine's logs in memory by mistake, so its power cut was only a kill. In the even run its logs were on a disk that lost its unsynced writes.
- The lab did not count the orders on the tape, as it had in the second run ([66.2](bugs/66.2-lab-cannot-read-a-long-tape.md)). So finality rests on the confirmations and the last block's hash.
- 0.7% of the copies were not seen on the wire, and count from when a subscriber had them.

## What was not run
The first question failed, so I did not go on to 4,000 daemons at 2,000 orders/s, or to 1,000 at 20,000. Nor was the even flow repeated on the final code ([66.1](bugs/66.1-tape-falls-behind-an-even-flow.md)).
The second run and the even one had an unfinished form of 4f327c44, on top of 7d7e97ee. All the runs together took 310 core-hours.

**4,000 daemons at 20,000 orders/s.** A daemon took 0.75 of a core, so they need at least 3,000 cores, and more as smaller publishers put fewer orders in a batch. At this run's 2.7 daemons to a machine that is 1,500 machines, or 12,000 cores.
Whole copies would take the busiest publisher 37 Gbit/s, so it must relay, and a machine must then hold at least six daemons of one city. So that run needs larger machines, and not only more.
At 2,000 orders/s, 16 daemons left a machine two thirds busy in a venue of 192, which suggests at least 250 machines for 4,000.

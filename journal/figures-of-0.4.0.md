# The figures of 0.4.0

This was docs/figures.md until [the figures were measured for 0.5.0](figures-of-0.5.0.md). Its runs are in `bench/measured` as of 30f50dcf, and "this release" below is 0.4.0.

**Figures are of 6d1d809b unless they name another commit.** That is this release but for its last fixes to the estimator. A range covers three new seeds, and a lone figure is one run. Real runs used an emulated network on a virtual machine with 32 AMD EPYC cores. `bench/figures.py list` prints the commands, `bench/measured` has the results, and [the testbed](../testbed/README.md#measures) defines the measures, networks and attacks.

The **head start** is how long the first reader has an order before 99% of honest peers have it. Its **floor** is what a sender would give if it knew each true round trip and halved it. The **gain** is how much earlier the best-off colluder reads, on average, than with no attack. Other times are at p99.

## At the full size and rate

**Simulated.** A listed venue of 4,000 nodes on symmetric routes takes 20,000 orders/s for 1 s, 125 s after a cold start, and 15% of them collude. `host-only` is every attack that needs no help from a provider. One of those fills a queue in a publisher's uplink.

| Attacks | Commit | Head start | Floor | Gain |
|---|---|---|---|---|
| `host-only` without such queues | f33efab1 (0.4.0) | 0.286 to 0.294 ms, with 5 to 21 ms of added delay | 0.10 ms | Not run |
| The same | 8dbe794 (0.3.0) | 50 ms, with over a third refused | 0.10 ms | Not run |
| The same | 6d1d809b | 0.29 ms, with 5.6 ms of added delay | 0.1 ms | 0.69 ms |
| The same | 6d1d809b | 0.31 ms, with 24 ms of added delay | 0.1 ms | 4.2 ms |
| The whole of `host-only` | 6d1d809b | 17 ms, with 62 ms of added delay | 36 ms | 0.13 ms |
| `all`, which also reroutes addresses | 6d1d809b | 173 ms, with 74 ms of added delay | 36 ms | Not run |

**Two of the first row's three runs do not count**, since they added over 15 ms of delay. The attack can also lengthen the venue's longest route by about 14 ms, which probably flatters the third. Their added delay was 1 to 12 ms at p50, and 30 to 37 ms at p99 over each publisher's own farthest peer.

**The gain of 4.2 ms is of a colluder that was late in both runs**, and only less so when it attacked. That of 0.69 ms was not traced. The 173 ms lasts until watchers have found the last rerouted address. Among 1,000 nodes it fell to 60 ms by 125 s, at 971e8a31.

## Just after a cold start

**Simulated**, with 1,000 listed nodes under `host-only` without queues, at 2,000 orders/s. [The journal](first-sight.md) has the runs.

| | 971e8a31 (0.4.0) | Now |
|---|---|---|
| The first reader's lead over the median, 55 to 70 s after the start | 15 ms | 0.16 to 0.19 ms |
| The head start then | 15 ms, under `fair` | 129 to 145 ms, under `unknown`, since floods keep some sites without credit |
| All say `fair` after | 50 s | 127 to 154 s |
| The head start once settled | | 0.25 to 0.26 ms |

**With 4,000 nodes at 20,000 orders/s, all said `fair` after 375 s**, on [one seed](bugs/114.1-a-full-size-start-does-not-settle.md) at 2fae8936. Until then some honest members were over 100 ms late. From the first order on, the credits gave the first reader a lead of 146 us at p99. No node said `fair` while it had yet to see over 0.48% of its peers. At 492 s the head start was 281 us at p99.

## What posts buy

**Simulated**, with 500 listed nodes on asymmetric routes (`routed`), at 2,000 orders/s, on two seeds. The five busiest publishers have the posts, and the others borrow them.

| Posts for each | Attacks | Head start | Floor without posts | Gain |
|---|---|---|---|---|
| None | None | 68 and 91 ms | 68 and 91 ms | |
| None | `host-only` | 212 and 91 ms | 79 and 99 ms | 1.2 and 2.7 ms |
| 80 | None | 1.3 ms on both | 68 and 91 ms | |
| 80 | `host-only`, and one lender colludes | 50 and 51 ms | 79 and 93 ms | 3.2 and 0.59 ms |

With 4,000 nodes at 20,000 orders/s, [the last row gave 31 ms](posts-under-load.md) on two seeds, with no order refused. Without the peers behind a queue, that was 6.9 and 23 ms. At 0084476, an early build of 0.3.0, fleets of 12, 24, 40 and 60 posts gave up to 31, 15, 3.6 and 1.5 ms.

## Open venues

**Simulated.** Under `host-only` without queues, 500 unlisted nodes on symmetric routes **still refused every order 180 s after their start**, on both seeds tried. [The journal](one-tracker.md) has 3.0 ms for 1,000 nodes under attack.

## The gain from lying

**Simulated**, with 100 listed nodes on symmetric routes, which fake up to 100 ms of round trip. Each attack is measured for 5 s, and the worse of two seeds is shown. The last column leaves out the time until the lie is noticed.

| Attack | Gain | Once noticed |
|---|---|---|
| Each of the other 25 in the threat model | Under 0.03 ms | |
| `hide-shortening` | 0.13 ms | Under 0.03 ms |
| `queue-at-sender` | 0.17 ms | 0.08 ms |
| `routed-block`, `mid-gateway`, `one-block-town` | 0.87, 0.74, 3.5 ms | Under 0.01 ms |
| `hide-address`, `far-address`: a provider reroutes an address | 50, 112 ms | 49, 109 ms |
| `jam-router`, `own-router`, `false-fact`: beyond the threat model | 0.57, 5.7, 49 ms | 0.57, 0, 49 ms |

## Real nodes, and gossipsub

**Real.** A hundred daemons share one machine, with no attack, so its stalls are included. The versions ran in turn, each in its own lab. None lost or refused an order. **Added delay** is the wait beyond the longest route, and the goal of 15 ms is missed.

| | Orders/s | Head start | Added delay | Orders for a core-second |
|---|---|---|---|---|
| Evencast | 200 | 1.5 ms | 20 ms | 1,496 |
| Gossipsub | 200 | 206 to 255 ms | Up to 11 ms | 1,402 to 1,489 |
| Evencast | 1,000 | 1.9 to 4.4 ms | 25 to 32 ms | 4,773 to 5,064 |
| 8dbe794, with no tape | 1,000 | 1.4 to 2.1 ms | 7 to 9 ms | 8,111 to 8,159 |
| 1ba8039, the first version | 1,000 | 1.5 to 3.5 ms | 10 to 16 ms | 8,201 to 8,733 |

[The largest run](machines-with-the-tape.md), at f33efab1, had 256 daemons on 96 machines, at 20,000 orders/s under `host-only`. Its head start was 30 ms, with 98 ms of added delay and 0.19% of orders refused. No copy was lost.

On real Linux routers, no liar gained in [32 listed venues and 32 open ones](checks-of-early-reads.md), each of eight members. Nobody was over 0.4 ms late in a listed one, while 18 open ones had a member 2 to 38 ms late. In seven, parallel cables of different lengths left a member 1.1 to 1.9 ms early under `fair`.

## From the wire to the trader

**Real.** One daemon, which is also a clerk, does its share for 4,000 members at 20,000 orders/s. The goal was 120 us at p50 on 0.35 cores.

| It publishes | p50 | p99 | Cores |
|---|---|---|---|
| 5 orders/s | 197 to 232 us | 1.4 to 1.5 ms | 1.2 to 1.3 |
| The same, at 8dbe794 | 178 to 199 us | 1.0 to 1.2 ms | 1.0 |
| 5,000 orders/s | 229 to 248 us | 2.7 to 3.0 ms | 8.4 to 9.0 |

Among three nodes at 2,000 orders/s, the worst p99 was 0.8 ms in Rust, 1.0 ms by WebSocket, 1.2 ms in Python and 1.5 ms by `evencast subscribe`. Python submits about 5,000 orders/s at most.

## The time to confirmation

This runs from an order's instant until its block reaches the slowest real node.

| Clerks | Orders/s | p50 | p99 |
|---|---|---|---|
| 4 real, in one city | 20,000 | 68 to 70 ms | 95 to 96 ms |
| 7 real, worldwide | 2,000 | 465 to 579 ms | 636 to 737 ms |
| 31 simulated, worldwide, at 332b5ce8 | 20,000 | 482 ms | 628 ms |
| The same, and 5 are hostile | 20,000 | 494 ms | 1,724 ms |

[The journal](tape-targets.md) also times replay and failover.

## Overload

**Real**, [at 032d912a](starved-tape.md). Twenty-eight clerks share four cores, which carry about 400 orders/s. At 300 orders/s, 99.99% were timely again 5 to 9 s after a spike, partition, pause or death. [At 4,500 orders/s](the-old-workload.md), on slower cores, as few as 34% were. Many orders were then refused, and running nodes confirmed the rest within 14 s. Fifty idle nodes need about two cores.

## Auctions

**Simulated**, as recorded in 85ffe561, with 200 listed nodes. Auctions every 300 ms raised the head start from 0.69 to 0.75 ms at 2,000 orders/s, and from 1.3 to 39 ms at 20,000.

## Promises under faults

**Real**, at f33efab1. [Two runs of 30 minutes](final-check-with-the-tape.md), with five and seven founders, drew 1,075 faults, such as power cuts, lost disks and changes of wire. Every node had the same tape, each of 657,547 confirmed orders was on it once, and no checked promise broke.

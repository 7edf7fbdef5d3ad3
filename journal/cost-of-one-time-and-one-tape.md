# What one time and one tape cost

The fixes after 0.4.0 changed [the venue's time](one-time.md), [the tape's tip](one-tip.md) and [its quorums](quorums-that-share-a-third.md). They could have slowed the tape, or let lopsided routes skew the nodes' clocks and so mark honest orders late.
We compared **971e8a31**, before them, with **29162b22**, on real daemons in the lab.

**Time to final and the share marked late are no worse.** The tape's thread takes about 0.004 of a core more at 20,000 orders/s, by the medians, and the ranges overlap.
**On lopsided routes both commits miss the target** of under 0.1% late, in every run without auctions.

## Method

The host was an otherwise idle virtual machine with 32 AMD EPYC cores (family 25, model 1), 128 GiB, Linux 6.18 and ext4. Each checkout was built and run so, with 29162b22's script for both:

```sh
CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --bin evencast
export PYTHONPATH=$PWD/clients/python/src
tape="python3 ../candidate/bench/tape.py target/release/evencast"  # ../candidate is 29162b22
seven="--nodes 7 --publishers 7 --rate 700 --seconds 15 --seed 7701"
timeout 110 taskset -c 16-31 $tape $seven "--lab=--profile routed" &
timeout 60 taskset -c 0-15 $tape --nodes 4 --one-city --rate 20000 --seconds 8
timeout 85 taskset -c 0-15 $tape $seven "--lab=--profile routed --auction-ms 300"  # 29162b22 only
wait
```

The commits took turns, with no warm-up runs, and every run is below. Times are in milliseconds from an order's instant until it was final, over all nodes. Cores are a node's mean, for its tape, clerk and core threads.

The machine shared its hardware with others. Its cores waited this long for theirs, summed over all parts of a run:

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 971e8a31 | 0.2 s | **37.6 s** | 9.7 s |
| 29162b22 | 0.8 s | **29.2 s** | 6.1 s |

## Four nodes in one city, at 20,000 orders/s

| Commit | Run | p50 | p99 | Most | Late | Cores: tape | Clerk | Core |
|---|---|---|---|---|---|---|---|---|
| 971e8a31 | 1 | 71 | 101 | 134 | 0.021% | 0.024 | 0.126 | 0.304 |
| | 2 | 69 | 98 | 114 | 0.014% | 0.020 | 0.108 | 0.274 |
| | 3 | 71 | 119 | 144 | 0.093% | 0.020 | 0.109 | 0.272 |
| 29162b22 | 1 | 69 | 96 | 111 | 0.000% | 0.024 | 0.110 | 0.281 |
| | 2 | 70 | 100 | 124 | 0.014% | 0.025 | 0.118 | 0.299 |
| | 3 | 70 | 99 | 117 | 0.014% | 0.023 | 0.110 | 0.280 |

The third run of 971e8a31 took 46 s from start to exit, and the others 23 or 24. We did not find out why.

## Seven nodes worldwide on `routed`, at 700 orders/s

| Commit | Run | p50 | p99 | Most | Late | Cores |
|---|---|---|---|---|---|---|
| 971e8a31 | 1 | 590 | 821 | 941 | 0.790% | 0.27 |
| | 2 | 605 | 900 | 1,046 | **4.705%** | 0.31 |
| | 3 | 589 | 819 | 939 | 0.838% | 0.26 |
| 29162b22 | 1 | 591 | 821 | 941 | 0.743% | 0.26 |
| | 2 | 594 | 825 | 981 | 0.657% | 0.29 |
| | 3 | 591 | 817 | 958 | 0.724% | 0.28 |

The 4.7% came in the run whose cores waited longest, so it is no evidence that the fixes helped. The quietest runs still had 0.7 to 0.8%, so a noisy host does not explain the miss. Its cause was not traced.

We read `tape.hold_us` from each node's status every 4 s. The last readings were between 181.9 and 182.4 ms in all of these runs, on both commits, and with auctions too.

## The same, with auctions every 300 ms

971e8a31's `lab up` has no `--auction-ms`, so these runs cannot show what the fixes changed.

| Commit | Run | p50 | p99 | Most | Late | Cores |
|---|---|---|---|---|---|---|
| 29162b22 | 1 | 618 | 868 | 883 | 0.000% | 0.11 |
| | 2 | 621 | 786 | 1,246 | **0.572%** | 0.14 |
| | 3 | 644 | **1,717** | 1,779 | **0.276%** | 0.09 |

To learn whether the host had caused those misses, we ran that command twelve more times on a fresh machine of the same kind, two at once, on cores 0-15 (a) and 16-31 (b). Half used the later dd3c4ce9, and all used its script. The cores waited at most 0.24 s in any pair of runs.

| Commit | Run | p50 | p99 | Most | Late |
|---|---|---|---|---|---|
| 29162b22 | 4a | 619 | 825 | 943 | **0.286%** |
| | 4b | 618 | 831 | 942 | **0.286%** |
| | 5a | 643 | **1,718** | 1,779 | 0.000% |
| | 5b | 645 | **1,853** | 1,916 | 0.000% |
| | 6a | 618 | 779 | 944 | **0.286%** |
| | 6b | 618 | 825 | 943 | **0.286%** |
| dd3c4ce9 | 4a | 619 | 781 | 784 | 0.000% |
| | 4b | 618 | 798 | 942 | **0.286%** |
| | 5a | 618 | 711 | 779 | 0.000% |
| | 5b | 618 | 824 | 942 | **0.286%** |
| | 6a | 667 | **1,768** | 1,826 | 0.000% |
| | 6b | 642 | 748 | 938 | **0.276%** |

So both happen on a quiet host too. Neither was traced.

- **Nine of the 15 runs with auctions missed the target.** 0.286% is 30 orders, which is as many as one publisher puts into one auction.
- **Four of the 15 had a p99 of 1.7 to 1.9 s.** In those, and in dd3c4ce9's 6b, the median was at least 20 ms higher, and each node's tape received 46 to 67 KB/s, against 80 to 100 in the rest. That suggests fewer rounds among the clerks, but we did not count them.

## What was not measured

Each part has one seed, right clocks and no faults. So nothing here shows what the fixes cost during a restart, a step of a clock or a change of clerks, or in a larger venue.

## The mirror, the leader's wait and the new quorums

A model compared b88321ad with 0fc1319b in the same way, three times each. The four venues on `routed` ran at once, on 8 cores each.

| | b88321ad | 0fc1319b |
|---|---|---|
| One city: time to final at p50 and p99, in ms | 68 and 95; 69 and 95; 72 and 104 | 69 and 98; 69 and 96; 72 and 100 |
| Its cores for each node | 0.39, 0.41, 0.45 | 0.40, 0.41, 0.48 |
| Its late orders | 0, 0, 0.007% | 0.036%, 0, 0.064% |
| Seed 7701: late | 0.77%, 0.72%, 0.70% | None |
| With auctions: late | 0, 0.28%, 0.29% | None |
| With auctions: p99, in ms | 1,722; 856; 768 | 1,720; 1,722; 1,768 |
| Seed 7721, with and without auctions: late | None | None |

So the delay of 1.7 s may have become more common, in place of the late orders. It is not traced.

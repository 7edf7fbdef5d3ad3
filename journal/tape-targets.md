# The tape against its targets

Times are from an order's instant until a member has its block, as p50 / p99. Each figure is the worst of its runs.

## Every target

| Target | Goal | Measured | Commit | Met |
|---|---|---|---|---|
| Simulated, 31 clerks | 550 / 800 ms | 482 / 628 ms | 332b5ce8 | Yes |
| With 15% silent | 650 / 1,100 ms | 564 / 716 ms | 332b5ce8 | Yes |
| With 15% hostile | 650 / 3,000 ms | 494 / 1,724 ms | 332b5ce8 | Yes |
| Real, 7 clerks worldwide | 550 / 800 ms | 472 / 594 ms | c19304e7 | Yes |
| Real, 4 in one city | 90 / 150 ms | 66 / 95 ms | c19304e7 | Yes |
| The leader dies, simulated | 2.5 s | 1.7 s | 332b5ce8 | Yes |
| A lost quorum returns, simulated | 6 s | 3.5 and 3.7 s, on the seeds 4811 and 4812 | 332b5ce8 | Yes |
| A member's cost, real | 100 KB/s, 0.05 cores | 34 KB/s, 0.035 cores | 2669f738 | Yes |
| A clerk's cost, real | 2 cores | 0.2 cores | 2669f738 | Yes |
| Honest orders marked late | Under 0.1% | At most 0.03% with 4 or 7 real clerks, and 0.47 to 0.84% with 31 on one machine | c19304e7, 7dda371f | [Not with 31](#three-ways-to-get-notices-out-sooner) |
| Tapes that differ | None | None, in 1,642 faults | f137c29c | Yes |
| Backdaters that win, simulated | None | None of 27,579 | 332b5ce8 | Yes |
| A skipped hold with auctions of 300 ms, simulated | No gain | It ties in answering an order, where it won by 152 ms | 85ffe561 | Yes |
| A standby trades | 2 s | Worldwide its order has a place in 1.87 to 1.95 s, and is final in 2.4 to 2.6 s | 332b5ce8 | [By its place](writers.md#a-faster-standby) |
| Replay, in millions of orders a second | 1 | Rust 1.27 and the command 1.23. Python 0.99, or 2.3 by columns. The WebSocket 1.06 by columns | 59cf40ad, 332b5ce8 | [By columns](archive.md#by-columns) |

The other simulated rows are single runs of 10 to 30 s on the seed 6701. There `withheld` gave 535 / 764 ms, with 0.9% late, which counts the withholders' own orders.
The two returns of a quorum took 6.1 and 5.0 s before 4f327c44 kept a new leader's work small, and [fetching batches ahead](bugs/67.3-withholders-slow-the-tape.md) had changed neither. They now mark 0.09 and 0.27% of the orders late, where none were before those two changes.
A clerk's cost leaves out its notes' share of the core thread.

## Simulated

These are `evencast sim tape --scenario NAME` at 12f818e7, with 31 real clerks among 4,000 modelled members at 20,000 orders/s. The seeds are 5501 to 5503, for 21 s. `hostile` ran on the first two, for 160 s.

| | Target | Measured |
|---|---|---|
| `calm` | 550 / 800 ms | 513 / 667 ms |
| `silent` | 650 / 1,100 ms | 529 / 847 ms |
| `hostile` | 650 / 3,000 ms | 502 / 1,762 ms |
| `leader-dies`, the slowest order | 2.5 s | 1.9 s |
| `quorum-returns`, live again | 6 s | 2.7 s. An earlier build took 6.8 s on one of the seeds 4811 to 4813, which were not run again |
| What a member needs | 100 KB/s | 52 KB/s |
| Honest orders that were late; backdaters that won | Under 0.1%; none | None; none of 297,930 |

## Seven real clerks worldwide

These are `bench/tape.py --nodes 7 --rate 2000` at 70690aff. **The machine was busy**, with a load of over 150 on 32 cores.

| Seed | Seconds | At all nodes | At the slowest | Longest | Late |
|---|---|---|---|---|---|
| 1 | 36 | 473 / 644 ms | 490 / 669 ms | 728 ms | 0.25% |
| 5501 | 36 | 553 / 714 ms | 582 / 735 ms | 889 ms | 0.24% |
| 5502 | 36 | 571 / 731 ms | 582 / 744 ms | 887 ms | 0.06% |
| 5503 | 36 | 648 / 1,297 ms | 669 / 1,372 ms | 1,752 ms | 25% |
| 5501 and 5502, with `--kill` | 62 | | 614 / 1,126 ms | 1,303 ms | 7.4% |

So the target of 550 / 800 ms is missed at p50 in three venues of four. A block takes four crossings of the world, from report to proposal to two votes, and 50 ms for its slot and the grace.
Halving the slot would gain about 12 ms, and double every clerk's votes and syncs. It was not tried.

## 31 real clerks in one city

All daemons shared one quiet machine of 32 cores, at 20,000 orders/s, in three runs of 5 s for each row. Commits 23c785e6 and c6946bf9 have the counters.

| Notices | Network | Late orders | Batches with no notice | Notices that came late |
|---|---|---|---|---|
| Given up at a wait of 5 ms | The lab | 0.7%, 12%, 15% | 0.6 to 11% | 0.2 to 1.3% |
| Always sent | The lab | 0.38%, 0.26%, 0.26% | 0.2% | 0.4 to 0.5% |
| Given up at a wait of 5 ms | Loopback | 1.9%, 25%, 3.4% | 0.2% | 2 to 17% |
| Always sent | Loopback | 2.2%, 2.4%, 1.6% | 0.2% | 2.4 to 2.9% |

Openings have no notice, which probably explains the 0.2%. The machine's own host took cores from it during the second and third runs of the old rule, so those rows overstate the gain. With notices always sent, the lab gave 86 / 118 ms.
Those runs kept their logs in memory. On loopback with one shared disk, 2 to 23% were late with the old rule, and 3 to 17% without.

[The new rule](one-hold.md#the-rule-that-replaced-it) lies between these two, and was not measured there. **The target of 0.1% is missed even when notices are always sent.**
What is left is mostly notices that take more than their 2 ms of slack. Each core thread waited for a core almost as long as it ran, which a publisher with a host of its own would not.
Commit 66ae7b02 has three things to try next: more slack, sending notices from the core thread, and cores for the publishers alone. None has been run. More slack would add to a delay that already misses its limit.

**A wrong guess.** I took the lab's one hub for the cause of the lateness, and wrote `--loopback` to show it. Loopback was worse.

## Not measured again

Four real clerks in one city gave 69 / 100 ms and 0.03% late, against 90 / 150. A real clerk took 0.18 of a core, and a member's replica 0.03. Those figures are from before the tape alone decided.

## On cores of their own

Three runs each of `bench/tape.py`, in a release build of c19304e7, on twelve cores that nothing else used. Times are at the slowest node.

| Clerks | Orders/s | p50, ms | p99, ms | Marked late |
|---|---|---|---|---|
| 7 worldwide | 2,000 | 470, 471, 472 | 592, 594, 594 | 0, 0, 0.03% |
| 4 in one city | 20,000 | 66, 66, 65 | 95, 93, 92 | None |

On twelve other cores, `bench/failover.py --nodes 7` gave a standby its place 1.78 to 1.95 s after the maker died, and 2.39 to 2.66 s after its host died or hung.

## Three ways to get notices out sooner

These are three runs each of `bench/tape.py --nodes 32 --loopback --rate 20000 --seconds 6`, taken in turn on a quiet machine of 32 cores, with logs in memory. Commit 7dda371f has the switches. Each change was tried by itself.

| Change | Marked late | Time to final | Its cost |
|---|---|---|---|
| None | 2.3, 1.5, 2.5% | 77 / 106 ms | |
| The core thread sends up to 70 datagrams itself | 0.47, 0.84, 0.74% | 77 / 104 ms | 0.12 of a core on a busy publisher's core thread |
| Two cores for each publisher's daemon alone | 3.7, 7.7, 3.4% | 83 / 114 ms | |
| A slack of 5 ms, in place of 2 | 0, 0.20, 0.07% | 79 / 108 ms | 3 ms of added delay |

We kept the second, but only for datagrams that leave with a notice, so that a relay's shards still go by the courier. That narrower form was not measured. Only more slack comes near the goal, and the added delay has no room for it.

**A wrong guess.** We expected cores of its own to cure a publisher. Two are probably too few, since its sending threads spin.

## Files as people save them

We wrote an archive's config, a token's file and a node's config with a token again in 64 forms, such as with other line ends, a byte order mark or a no-break space. Each gave the expected result or an error, and none was misread. One error did not name its cause, which was an empty path, and now does.

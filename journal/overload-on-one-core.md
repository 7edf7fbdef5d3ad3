# Overload on real daemons that share a core

## The problem
[Rations](overload.md) held in the simulator and not on fifty real daemons on one core. There the timely share came back to 54% after a pause and 43% after a partition, and orders were 1,472 ms old at p99 at twice the capacity.

All figures here are real unless marked, from single runs on a 32-core AMD EPYC VM whose other cores were overloaded. Its speed wandered by up to a factor of two within a minute: an idle venue took between 30% and 65% of the core.
So a difference of under a fifth between two runs shows nothing. The core threads had idle priority, as the lab gives them on eight cores.

## Where the core went
I counted frames by kind in each half second, with a patch that was not kept. The profile was flat, so what costs is the number of datagrams and wake-ups.

| A second, in the whole venue | Before | After (cd9e26b) | Cause |
|---|---|---|---|
| Roll-call pings and pongs, at 200 orders/s | 1,700-4,000 | 700-1,100 | Any ping that took 290 ms called 24 peers. Far peers take that long, so a slow venue called the roll all the time |
| Digests, at 200 orders/s | 3,200 | 1,100-1,500 | They were spaced by a third of the lag, which is no relief at all until the lag is 24 ms |
| `fairness` questions, at 200 orders/s | 2,200 | 300-1,500 | Polls went on while the node was behind |
| Solicits, at twice the capacity | 1,200-2,100 | Under 20 | They allowed nothing for a slow venue |
| Fetches, in the first second after a partition | 12,000 | 2,500 | Rounds timed out in a few ms, since patience takes two seconds to learn, and each failed round was hedged six times |
| Repaired batches received in all, of about 20,000 and 13,000 that were missing | 54,000 | 15,000 | The same |

**The lag was misread.** A node took it from the last datagram of each turn. A thread that waits for a core empties its socket at each turn, so that datagram has hardly waited: the node read 4 ms while its median hand-over was 18.
The simulator has a core for each node, where the first and last wait alike, so it could not show this. The lag is now the mean of the two.

**A ration took five seconds to bite.** Each publisher had a burst of six batches, and sent about four a second. A cut of a quarter uses that up in over five seconds. The burst is now at most 0.75 s of the ration.

**The first ten seconds were dearer**, with the senders at 35% of the core against 22%. It ends with the second round of `direct-ping`. My reading is that the first round is timed on a crowded core, so peers of one city seem to lie apart and a sender wakes for each.
The benchmark began its capacity search and its "before" in that time. It now idles for 8 s first. Waiting with `--settle 8` did the same, but once never ended, because noisy estimates kept rising.

## The law
Each row adds to the one before. The venue was offered 410-560 orders/s, and the figures are from 3 s on.

| Change | Taken a second | Age at p99 | What it showed |
|---|---|---|---|
| None: a target wait of 50 ms | 376 | 1,834 ms | Hardly anything was refused for 4 s |
| The savings above, the smaller burst, and a target of 10 ms | 193 | 504 ms | The flow swung between 117 and 272 in about 1.5 s |
| A ration falls at once, and rises by a quarter a second; an order may wait 60 ms | 160 | 675 ms | It follows the lowest of the noise. Dropped |
| It is smoothed both ways, and cut by 10% for each doubling | 229, 234 | 693, 539 ms | No swing. But five to ten nodes were 200-300 ms behind, while the rest were 15 ms behind |
| The mean of the slowest third sets it | 170 | 326 ms | Those nodes now count |
| An order may wait 100 ms for its batch; a target of 15 ms | 189, 280 | 676, 730 ms | More orders share a batch. The tail is back |
| A publisher that is behind forgoes some of its ration | 247, 190 | 757, 521 ms | No gain that the noise did not hide. It was on for every later run, so it stayed |
| **A target of 10 ms** | 196, 225, 207 | 279, 235, 303 ms | Chosen |

The tail is the scheduler's. A thread that runs for 3 ms then waits until fifty others have had as much, and comes back to a backlog that takes nearly as long. That dies out quickly only if the core has room, and so the target is short.
The price is in orders a second: the old law took far more, and they were stale.

A mild wait is slow to begin a ration (0.8 s at 20 ms), so that a host's hiccup refuses nothing. While some members send far more than their part, the others keep up to three even parts, where they kept one. With the smaller burst, one would not cover an honest publisher's chance bunches.

**Lifting a ration at once made a cycle.** Simulated, 30 slow hosts that can read 400 batches a second carry 1,200 orders/s once rations make publishers batch. After a deep cut nothing waited, the ration was lifted, and the overload came back whole.
The timely share 5-9 s after a pause was 54%, against 76% before it. A ration that still binds now rises by degrees, and both figures are 98%.

## The result
Two runs of `bench/overload.py`, seed 1, on builds that still counted frames. The first lacked the gradual lifting, and left out the minorities.

| | First | Second | Target |
|---|---|---|---|
| Capacity, orders/s | 189 | 169 | |
| Timely 5-9 s after a spike, a pause and a partition, against before | 97, **88**, 99% | 105, 100, 95.3% | 95% |
| The same 9-17 s after | **77**, 103, **91**% | 105, 100, 101% | 95% |
| At twice the capacity: shown; age at p99 | 119%; 235 ms | 122%; 303 ms | 90%; 500 ms |
| Honest orders refused beside slow members, and beside stuffers | | 0, 0 | 0 |

Two of the first run's misses come long after the share had returned, so I take them for the machine's. That is not proven, and the margin is thin: the timely share before the trouble was only 94-99%.

**The capacity is about that of 44c44f3, and is not shown to be more.** The two builds alternated six times on one core, while a script polled every node's status. These are the orders shown a second at the highest step, of 10%, with a median age under 100 ms from the signed instant and under 5% refused:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| cd9e26b | 260 | 164 | 167 | 148 | 148 | Under 138 |
| 44c44f3 | 240 | 158 | 214 | 154 | Under 146 | 147 |

At that step the new build's orders were 48-69 ms old, and the old one's 56-97 ms. Past it, on a slow machine, the new build mostly showed 120-160 orders/s at about 45 ms, and the old one 140-200 at 105-570 ms. A target wait of 15 ms takes more, but missed the 500 ms.

## Wrong guesses
- **That much more relief would lower the tail at 75% of the capacity.** Resting 30 times the lag, against 8, took the median age from 31 to 27 ms and left p99 near 90-110 ms. It was not kept.
- **That a bad minute was the product's.** Other programs are drawn to a core whose threads have idle priority, since the kernel takes it for idle. Sample the core with `perf` before believing a run.

## What is left
[Later work](capacity.md) built the first of these, and changed the law.

- An order waits a whole round of the scheduler for its sync, because the log's thread takes the core from the core thread. That is about half of its age here. Handing the burst to the senders before the sync, to be released by it, would remove that.
- In the simulated venue above, the timely share is 68% 5-9 s after a partition, and 97% from then on. It has no time to spare for catching up.
- A build with link-time optimisation may help, since small functions that were not inlined show in the profile. It was not measured.

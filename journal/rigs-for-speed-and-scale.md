# The rigs for speed, scale and fairness

**The problem.** Each target for speed, scale and fairness came from a study with a throwaway rig, so nobody could measure it again, or measure 475c4788 beside a new build. Every figure below is from a machine with a load of 30 to 150 on 32 cores, and shows only that a rig works.

## The floor of a hand-over

| Option | Verdict |
|---|---|
| The study's forwarder in C, with its own random arrivals | It gave 113 / 422 us asleep and 22 / 143 spinning, at p50 / p99. But its flow only resembles the node's, and it runs at another time on other cores |
| Replay the node's own packets, by size and interval, on the same link and cores | Chosen. Among 4,000 at 20,000 orders/s, uneven and even, its p50 was 117 and 106 us asleep, and 25 and 22 spinning, which agrees with the study. Its p99 was 1 to 15 ms on the busy machine |
| Have it check real signatures | Not built. The floor would then fall with each faster check, and hide that gain. It stands still for the study's 14 us, which is Zen 3's, so on a faster processor the floor is too high |

## Played clerks

`bench node` made its node the only clerk, which few nodes are. With `--clerks 31` the peers are the clerks. That is not the default, because `bench/figures.py` gives one command to several checkouts, and a newer one would then seem to gain what a clerk costs.

The capture cuts the node's own copies short, so the played clerks make its batches again from what its subscriber saw. The study signed once for each order, on the subscriber's thread, which is the thread being timed. Now the clerks' thread signs once for each batch.

The played peers serve no repair there. A node that drops a datagram never gets that batch, and its tape stops. So `--climb` ends at the first loss, even if a real venue would have mended it.

## Checking the tape in `bench venue`

The study counted the orders on one tape. The rig now matches each order's bytes, and compares every daemon's last block. Its first run called 9,617 of 9,919 orders wrong. That was the rig: it dropped the real daemons' orders from the list, and looked the rest up by their old numbers.

With 475c4788 as one clerk and one member, under an even 20,000 orders/s for 3 s, 19% of the orders were `late`, and the clerk wrote 51 MB/s. The study had 9 to 95%, and 55.

## Charged clerks in CI

A charge by real processor time cannot repeat, and busy cores raise it. So one test charges only the link, in virtual time, and holds a leader of seven to its pace and to 1.5 MB/s, where it sent 0.89. The other charges 2,000 times the processor time and expects the tape to fall behind, which busy cores only help. Neither holds 31 clerks to a pace at half a core. That is left to the benchmark.

The new scenario `burst` shows a limit, which I did not trace. Seven simulated clerks at an even 2,000 orders/s caught up 0.6 s after the burst. With `--link-mbit-s 20`, which is enough before it, they had not caught up 8 s later.

## Each form alone

`sim attacks --each-form` already played single forms, but with twin runs, one start, and no early side. `bench/forms.py` calls `sim run` for each, so that it can drive an older build, and so that one run's memory is freed before the next.

The simulator reported only when nodes said `fair`, under a comment that said "took orders". It now reports both. They differ: under `anchor-left-unseen` among 40 nodes, all took orders at 24 s and said `fair` at 68.

My first table called the last seconds of a run "once seen". That was wrong. Among 40 nodes, eight of the twelve late forms of `hide-shortening` were still 15 to 143 ms early from 2 to 4 s after they began. So the table names its two stretches plainly, and says when the early side was last over 300 us.

## Every interface

`timing.py` timed live subscribers, and a publisher only until it had submitted. `interfaces.py` uses the same parts, times publishing until the last confirmation, and adds replay and the tape. A reader keeps only a running CRC-32, so that checking does not slow it, and the driver compares that with the tape, which it checks order by order. A command that changed one byte of the tape was caught. The commands' text is read in place of their JSON, since parsing JSON in Python would be what was timed.

# What the first speed work gave

One run of [the short path](short-path.md) gave a head start of 2.6 s among 100 daemons at 4,000 orders/s, with no older build beside it. So the release 475c4788 and eba1b42c ran alternately on a machine of 32 AMD EPYC cores that ran nothing else, three times each. Each build ran its own lab. The rig of eba1b42c drove both in `bench node`, with `--wire 4` for the release.

    TMPDIR=/dev/shm evencast lab run --seconds 4 --colluders 0 --nodes 100 --rate RATE --vouch all --pin-subnets --seed 1501
    evencast bench node --clerks 31 --seconds 4 --seed 1502 --program PROGRAM --role ROLE

The role `ordinary` also had `--floor`. Pairs are p50 / p99.

| Each run in turn | 475c4788 | eba1b42c |
|---|---|---|
| **100 daemons at 4,000 orders/s:** cores | 28.4, 26.8, 26.0 | 21.6, 21.9, 22.0 |
| Head start, ms | 1.04 / 122; 0.60 / 92; 0.58 / 58 | 1.12 / 58; 0.81 / 276; 0.82 / 41 |
| Added delay at p99, ms | 120, 123, 95 | 127, 139, 129 |
| Hand-over, ms | 7.1 / 117; 6.2 / 310; 6.2 / 294 | 4.5 / 98; 3.2 / 885; 4.3 / 116 |
| Refused, of 16,000 | 44, 29, 0 | 0, 0, 0 |
| The lab's own lateness at p99, ms | 13.6, 3.7, 3.8 | 12.5, 11.9, 10.1 |
| **100 daemons at 1,000 orders/s:** cores | 20.7, 21.0, 20.6 | 15.4, 14.5, 14.8 |
| Head start, ms | 1.10 / 7.9; 0.46 / 2.0; 0.40 / 1.7 | 0.60 / 2.9; 0.44 / 1.4; 0.44 / 2.2 |
| Added delay at p99, ms | 27.8, 27.8, 27.4 | 16.6, 14.9, 15.0 |
| Hand-over, ms | 1.62 / 20.7; 1.25 / 22.2; 1.12 / 20.1 | 0.57 / 10.7; 0.45 / 8.3; 0.47 / 9.9 |
| Refused, of 4,000 | 0, 0, 0 | 0, 0, 0 |
| The lab's own lateness at p99, ms | 1.4, 0.6, 0.4 | 1.1, 0.8, 0.8 |
| **An ordinary member, uneven flow:** cores | 1.18, 1.16, 0.99 | 0.92, 0.85, 0.85 |
| Hand-over, us | 214 / 1,072; 196 / 2,365; 160 / 3,377 | 162 / 2,656; 140 / 3,766; 142 / 2,284 |
| The bare forwarder's, us | 112 / 279; 102 / 237; 92 / 228 | 105 / 243; 98 / 220; 97 / 244 |
| **An ordinary member, even flow:** cores | 1.55, 1.54, 1.50 | 1.28, 1.15, 1.19 |
| Hand-over, us | 183 / 568; 186 / 1,060; 173 / 686 | 143 / 517; 124 / 381; 130 / 424 |
| **The busiest publisher:** cores | 8.56, 8.38, 8.27 | 6.81, 6.19, 6.96 |
| Its link, Gbit/s | 6.55, 6.56, 6.72 | 5.18, 5.18, 5.19 |
| Hand-over, us | 262 / 4,207; 243 / 4,366; 260 / 4,207 | 171 / 1,537; 161 / 2,630; 168 / 1,475 |
| How late its copies left, us | 18 / 175; 18 / 111; 17 / 96 | 18 / 116; 14 / 109; 18 / 131 |
| **Core-seconds that the host kept the machine waiting,** over all five commands | 41.9, 3.1, 1.1 | 10.2, 1.4, 2.0 |

The host disturbed the first run of each build, and the release's more. No run had an order missing or wrong.

**The head start of 2.6 s did not come back.** At 4,000 orders/s its median at p99 was 58 ms, against the release's 92. But the new build's second run, on a quiet host, was the worst of the six: a head start of 276 ms and a hand-over of 885 ms. It was not traced. Three runs of four seconds on one seed show neither a gain nor a loss in that tail, and both builds are far from the target of 2 ms.

**Some figures at that rate are worse in every pair.** The added delay at p99 rose by 6 to 36%, and the head start at p50 by 0.1 to 0.2 ms. On a quiet host the new build's lab was itself about three times as late at p99. The labs differ between the builds, so these runs cannot say how much of either rise is the daemon's.

**Every load takes fewer cores,** by 18 to 29% between the medians. The hand-over is shorter at p50 everywhere. An ordinary member's p99 under an uneven flow did not improve, and is 9 to 17 times the forwarder's. No target for cores, the link or the hand-over is met.

# Signed legs, and the target of 2.5 ms

## The problem
On `routed`, five fleets with one traitor gave 4.6 ms at p99 among 1,000 nodes, and one router got 61,607 probes a second. A model promised 1.2 ms if each leg were a signed one-way length.

## What can be signed
Only 55 to 57% of 4,000 members sit at the site of one of 80 posts. No provider can state the way from one site to another, but each has stated the length inside its own.
So a dense fleet credits the two insides, and nothing for the crossing, which no route can undercut. The timed leg stays as a cap, since that is how the watchers' findings and a stale length reach a post.

This is the change by itself, simulated, against `--dense-credit 1.5`:

| Venue | Halved and capped | Signed |
|---|---|---|
| 40 `internet` nodes under `false-gateway`: gain, and head start at p50 | 1.05 and 1.95 ms | 0.02 and 1.04 ms |
| 120 `routed` nodes under `post-seat`, three seeds: head start at p50 | 0.91, 0.92, 1.45 ms | 0.87, 0.84, 1.45 ms |

I had expected a millisecond from the second row too. My first test was of such a seat, and passed under the old rule as well.

## Placing matters more
These are the late side at p99 in ms, on true delays, for 4,000 `routed` members and 80 posts with signed legs. Each range is over five owners.

| Plan | Seed 5001 | 5002 | 5003 |
|---|---|---|---|
| Doubling, by guesses | 3.5-4.7 | 1.0-2.5 | 0.9-5.0 |
| The same, by the excess over 2 ms in place of squares | 1.4-2.5 | 0.8-1.6 | 0.7-2.3 |
| Guesses from 16 bearings in place of four, and no gain under 2 ms | 2.6-3.7 | 2.4-4.3 | 1.2-2.6 |
| **Try 127, and keep the best 80** | 0.8-0.9 | 0.7-0.8 | 0.7-0.9 |
| An oracle | 0.8 | 0.8 | 0.7 |

So `posts plan` now names the posts to give up, and `--tried-posts` follows it. At 1,000 members it is not needed.

## Where it stands
Simulated at 6c5da0d2: 1,000 `routed` nodes, 2,000 orders/s, 80 posts in each of five fleets, one traitor, seeds 5101 to 5103, after at most 70 s. All are at p99.
The first three rows ran for 8 s. "Settled" leaves out a new queue's first second, and peers with a queue on their way in.

| | Target | 81751634 | Now |
|---|---|---|---|
| Head start under `host-only` | 2.5 ms | 30.6, 32.0, 55.4 | **30.7, 32.1, 55.4** |
| The same, settled | | 5.3, 2.9, 6.5 | **5.2, 3.1, 7.1** |
| Early side under `all` | 3 ms | | 2.2, 2.3, 2.2 |
| Under `false-fact` | 3 ms | | 2.3, 2.5, 2.5 |
| Under `own-router+jam-router+mute-router` | 3 ms | | 0.6, 0.6, 0.6 |
| Added delay under `host-only` | 30 ms | 14, 13, 0 | **46**, 16, 0 |
| Probes a second at a router, under `host-only` | 350 | 740, 299, 393 | **743**, 286, **413** |
| All fair, under `host-only` | 60 s | 33, 54, over 70 | 42, 52, **over 70** |
| Head start from 1 s after every fleet's post in New York dies | 5 ms | | 1.5, 1.3, 1.6 |

**None of this work moved the head start under `host-only`.** Over one honest peer in a hundred sits behind an inward queue of 30 ms. Of the settled figure, seed 5102's is a colluder that reads 1.9 ms early.
The other two are on the late side, and I did not trace them. The 46 ms is a queue at the publisher: without queues that run's added delay is below zero.

The storm of probes was the senders' and not the posts': it went with the watchers, before any of this.

## At full size
This is one simulated run of f33efab1, on a new seed. It took 3,700 core-seconds and 46 GB, and not every node was ready when it began to measure.

    evencast sim run --nodes 4000 --rate 20000 --seconds 1 --seed 5201 --vouch all --pin-subnets --profile routed --posts 80 --tried-posts 127 --borrow --traitors 1 --attack host-only --no-twin --cipher stand-in --warm-up-limit 125

| | p50 | p99 | Target at p99 |
|---|---|---|---|
| Head start | 31 ms | **556 ms** | 2.5 ms |
| Without the peers behind a queue | 2.4 ms | 556 ms | |
| Of the five owners' orders alone | 31 ms | 185 ms | |
| Added delay | Below zero | **295 ms** | 30 ms |

It refused 2,743 orders, and one router got 964 probes a second. No copy was missing. **That is ten times worse than at 1,000 nodes and a tenth of the flow, and nothing was tried against it.** Only 82% of the orders were timely, so the first thing to look for is a link or a host that is full.

## The search stays
A dense fleet with signed legs credits the same whichever post serves, so it needs no search for rivals. But a sparse or unlisted fleet does, or a peer could choose a lopsided leg, and the plan needs every post's timing of every site.
Deleting the search would mean giving up sparse fleets. On true delays, six posts take the head start from over 50 ms to 19.

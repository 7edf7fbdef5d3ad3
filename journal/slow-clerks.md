# A tape that keeps moving past slow clerks

## The problem

In [two runs on many machines](thousands-of-daemons.md), the whole venue refused orders for about 4 s, because its tape had stalled. That happened when some clerks were on machines with much of their time stolen, and again after a continent had come back from a cut. No simulation had shown it, since simulated clerks were all equally fast, and caught up at once.

So `sim tape` got two models. With `--slow N`, so many clerks work at a third of the speed and are stopped for 30% of the time, and many copies reach them late. In `--scenario cut-off`, a quarter of the clerks and a tenth of the members are cut off for 10 s, and then catch up slowly.

The first trials' figures were lost. All below are from later runs of the finished design.

## The design

The clerks had one answer to any delay, which was a new leader. That throws away all that is in flight, and helps only if the leader is the cause.

| Name | Change |
|---|---|
| `decline` | A clerk says with each hello how long it has lately been held up. It declines to lead if that is over 250 ms, and twice what half of the clerks say. A liar can so give up only its own turn |
| `hurry` | The others end such a leader's term at once. They also end one in which too many have given up for any block to become final. The engine has no call for that, so its clock is put forward |
| `drag` | The engine's clock runs eight times slower while a quorum is held up, and twice slower while a leader that answers has more to do |
| `allow` | A leader's proposals may be later by a round trip for late rows, by another for fetching, and by the delay of the fittest quorum |
| `fetched`, `behind` | A clerk no longer names as late what it has fetched for a proposal, nor anything while it is far behind the others |
| `all` | A leader does not wait for smaller reports once every clerk has reported |

Also, a missing batch is asked for once, at a quick clerk that has named it, and again only when that answer is overdue. That change has no switch.

## What each gains

These are simulated, by `sim tape --flow even --nodes 1000 --rate 2000 --seconds 20 --seed 1601`, with 31 clerks. Commit 71ec869d has the switches, as in `OFF=drag`, and a trial of pacing that was off here. Each figure is of one run on one seed, and a small change moves every later stall, so only large differences mean anything.

| Switched off | `--slow 7`: the worst lag, s | Its final at p50 / p99, s | `cut-off`: the worst lag, s |
|---|---|---|---|
| Nothing | 2.1 | 1.1 / 3.4 | 1.4 |
| `decline` | 5.1 | 1.2 / 6.3 | 1.4 |
| `hurry` | 3.9 | 1.2 / 7.1 | 1.4 |
| `drag` | 7.1 | 1.2 / 7.7 | 1.4 |
| `allow` | 7.2 | 1.3 / 7.6 | 1.4 |
| `fetched` and `behind` | 2.1 | 1.2 / 3.3 | 1.4 |
| [Two blocks in a proposal](clerks-at-their-floor.md) | 5.8 | 2.3 / 7.2 | 1.5 |
| All of these, and `all` | 9.5 | 2.6 / 9.9 | 2.4 |

`fetched` and `behind` gain nothing that these runs show. No single switch explains the gain in `cut-off`, and I did not find which of them stand in for each other.

With seven slow clerks among sixteen, which is over a third, every quorum needs some. The tape then still fell 6.7 s behind, at 83% of real time.

**The cost.** A false leader can use the allowance too, which [83.17](bugs/83.17-colluders-delay-blocks.md) records. With 15% hostile clerks for 60 s at 2,000 orders/s, orders were final within 1.2 s at p99, and the goal is 3 s.

## After a lost quorum

The goal is to catch up within 2 s. **It is missed.** In `--scenario quorum-returns --flow even --seconds 15`, eleven of 31 clerks are away for 5 s, at 20,000 orders/s among 4,000 publishers.

| After the return | Step |
|---|---|
| 0.7 s | The clerks have heard each other, and a leader has their reports |
| 1.5 s | The term's first proposal has a quorum's votes. The next may not leave before that |
| 1.9 s | A block has ended the epoch, as the returned clerks have asked, and the leader proposes the whole backlog |
| 2.4 s | Every order from before the return is final |
| 2.75 s | The lag is under 1 s. Without `all` that took 3.75 s |

The returned clerks name thousands of late rows once a heartbeat. They are too many for a quorum to spare, yet the leader waited 200 ms for smaller reports at every tenth block. That is what `all` ends.

On links of 100 Mbit/s the backlog's proposals alone come to about 20 MB, or 1.7 s. The clerks' link has no control of congestion, so the leader offers its host up to 96 MB/s, and repeats what is dropped. I took that for the cause, and tried a pace of 90 Mbit/s from the moment at which half of the peers have lost runs of notes. It is in 71ec869d.

| Links of 100 Mbit/s | A leader offers, MB/s | Earlier orders are final after, s | The lag 5 s after the return, s |
|---|---|---|---|
| Seed 1601, with neither | 64 | 3.5 | 4.6 |
| With `all` | 96 | 4.6 | 4.8 |
| With `all` and the pace | 11 | 4.0 | 4.8 |
| Seed 1602, with neither | 37 | 4.6 | 4.6 |
| With `all` and the pace | 13 | 4.6 | 4.9 |

**So that guess was wrong.** The pace ended the waste, and the tape was no sooner. With `--slow 7` on wide links it was worse, with a worst lag of 2.9 s, so it was left out. On narrow links `all` gains nothing either, and made the earlier orders later in its one run. The rest is [160.1](bugs/160.1-slow-catch-up-on-narrow-links.md).

## Two traps in measuring

- `--slow 7` at 20,000 orders/s gave a pace of 2%. Without `--charge`, that option charges every clerk 40 us for each input, which is 1.6 cores at that rate, and eight times what a clerk takes.
- `bench venue` seemed to hang with 16 or 31 clerks. It let each daemon settle for 1.5 s in turn.

## On real daemons

Thirteen clerks on wire 5 took 900 orders/s, six of this design and seven of 1f1977c3, for 75 s. One then went back to the older build, and all were killed at once. Confirmations paused for at most 1.1 s before that kill, and for 0.3 s while no node restarted. Every node had the same tape, with each confirmed order once. That was one run, and had no slow clerk.

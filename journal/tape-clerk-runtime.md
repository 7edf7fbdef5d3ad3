# How a clerk runs

## The problem

The trial ran commonware's Simplex and marshal in a process of their own, on commonware's tokio runtime, over TCP. A product needs more. `evencast node` must start the clerk, existing
firewalls open one UDP port, the lab delays and cuts only that port, and a test may start hundreds of daemons on one machine. The trial's clerk took 0.13 of a core and 33 MiB when nearly idle.

## Where it runs

| Option | Verdict |
|---|---|
| A child process | A second copy of every batch through a pipe, a second thing to supervise, and the key in two places. Not built. |
| commonware's tokio runtime, on threads | Read, not built. It calls `syncfs` on the whole file system at each start, samples the process every 10 s, and times its views by the wall clock, so a step back would hang a view. Its deterministic twin can crash only all nodes at once. |
| **A runtime of our own, which the caller polls** | Kept. It is 300 lines: a task list, a timer map, and the traits that the engine asks for. |

The engine never looks past those traits, so with the third option the whole clerk has no socket, clock or thread. The design had assumed that it could not run in a simulator of ours.
Tests and daemons now run the same code, a seed replays a run to the byte, and one clerk can lose power while the others go on. commonware's own deterministic runtime is therefore not used.

The runtime does not abort a finished task's children, as commonware's do. The actors that we use never rely on that, and an engine is stopped by dropping all of it.
A panic is caught there too. **Look at both again when the pin moves.**

On four real daemons, in a test build, an idle clerk's thread took 0.0075 of a core, and the whole daemon had 4.6 MB of anonymous memory.

## Idle

The trial made a block each 50 ms, with its votes and syncs. A report now also says since when its clerk has had nothing to report. So an idle clerk reports twice a second, and one report covers an outage
of any length, which the trial's rule 13 had left as a special case. Idle, that is two blocks and four syncs a second. Fewer would need a longer timeout for the leader, and that is the wait when one dies.

## The network

Clerks talk over the node's sessions. Simplex survives loss, but only by timing out, and in a venue of three every vote is needed. So `link` numbers, acknowledges and resends notes. It keeps no order, since
one lost note should not hold up the next vote. It has no congestion window either: a fixed pace for each peer is a bound that a false peer cannot raise.

Every note crosses the node's core thread, so their number matters more than their bytes. 31 clerks at 20,000 orders/s, simulated:

| | A clerk sends | Notes a second |
|---|---|---|
| The trial: every report to every clerk, and 20,000 batches/s | 30.8 MB/s | |
| Reports only to the leader and the next live one; a proposal writes each row once; the product's own batching | 3.0 MB/s | 4,600 |
| And certificates only to the seats 1, 2, 4, 8 and 16 further on | 1.6 MB/s | 2,600 |

The first two rows differ in their traffic too, so they do not show what each change gave. The last two are runs of 10 s and 3 s on one seed.
Certificates go to all again as soon as the tape is 600 ms late, because Simplex needs that to leave a failed view.

A peer may send 2,000 messages a second. The engine would block a peer for good after one bad signature. We do not let it, since a clerk with a new key looks false to one with an old roster, and in a small
venue that would end the tape. It goes unheard for 500 ms instead.

## Signatures

The engine signs through a scheme of ours, with the nodes' keys, over digests that `crates/tape` defines. So a member checks a certificate with no commonware in it, a seat can have two keys, and the engine
gets the product's faster check of signatures.

## Timeouts

Simplex's timeouts are fixed. With a sync of 1.5 s every view timed out, for ever. Since the engine's clock is ours, it now runs at half speed after each 4 s in which a quorum votes and makes no block.
That stretches every timeout with no restart.

## Changing leaders

A term is 100 views, where the trial had 20, so that fewer orders meet a change. The next leader can prepare its first proposal early. Seven clerks worldwide, 70 s on one seed, p50 / p99 in ms, simulated:

| The next leader | Calm | Two hostile |
|---|---|---|
| Waits for its turn | 472 / 602 | 553 / 2,735 |
| **Sends its proposal early** | 472 / 607 | 553 / 2,777 |
| Votes for it early too, which trusts the last leader | 472 / 591 | 551 / 2,767 |

I expected 100 ms off the p99, and got nothing. The second is on main only because the figures were taken with it, and its eight lines can go.

## The build

All 19 `commonware-*` crates are pinned with `=`, those that only others use included, so an install without the lock file gets one release. They bring 186 crates into the lock file, and
about ten minutes of processor time into a first build. No feature turns off their web server, telemetry or BLS, though we call none of those.

## Still open

- A false clerk can make each other clerk hold its last 18 proposals, of up to 16 MB each.
- A clerk syncs on its one thread, so a slow disk delays its reports too.

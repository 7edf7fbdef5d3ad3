# The tape's long record

The tape may replace the witnesses only once it has passed `evencast check` under every fault, and a record of 30 minutes by someone who did not write it. A model that wrote none of it made that record.

[The latest records](#the-records-again) are below. **At first the tape did not pass.** Three records of debug builds ran for 30 minutes each, with the tape alone deciding. Through 1,073 faults, every node had the same 1,231,270 orders, and each confirmed order was in a block once.
But subscribers were twice told to abandon confirmed orders ([49.11](bugs/49.11-restart-abandons-a-leavers-whole-chain.md)), and ten waits for a node's tape were over the limit of 60 s ([49.10](bugs/49.10-new-disk-waits-for-the-whole-tape.md)).
The earlier runs found 49.1 to 49.9. In them, tapes differed only where there was a single clerk.

## Method

[tests/record](../tests/record/README.md) lists the promises. The rig of [the first record](tape-under-faults.md) gained these:

- A power cut undoes the writes that were not synced. Before, it lost only writes that had not begun.
- The clerk's file and the tape's are flipped, zeroed, cut, deleted or rolled back, and faults come during a handover.
- After half of the faults, the next comes before the tape has recovered.
- The signers restart the tape when `status` asks them to.
- The judge also checks priority, rosters, that a stop is told, and a last replay at every node. It now excuses nothing for a lost disk, key or seat.

The judge saw all of 30 planted breaches, with at least one for each promise. These commands repeat the long records.

```sh
long="seconds=1800 tape_wait=60 overlap=0.5"
tests/record/load.py evencast A $long seed=49201 nodes=7 rate=200 delay=40 clients=few faults=ALL,TAPE
tests/record/load.py evencast B $long seed=49202 nodes=4 rate=150 faults=ALL,TAPE
tests/record/load.py evencast C $long seed=49203 nodes=5 clerks=3 rate=300 mib=16 clients=few faults=ALL,TAPE,clock
```

Three venues need about eight cores to themselves.
These runs did not have that: the load on 32 cores was 40 to 340. All but 388d33c0 were debug builds, some from a developer's tree just before the commit that is named.

## Records with witnesses

"Known" counts the orders that were on the tape twice after a lost disk, which is [41.1](bugs/41.1-the-tape-and-the-witnesses-differ.md). A drawn fault counts even if its conditions made it do nothing.

| Build | Seed | Founders | Seconds | Faults | Orders on the tape | Known | Result |
|---|---|---|---|---|---|---|---|
| 388d33c0 | 49101 | 4 | 40 | 11 | 11,079 | 1 | Held |
| | 49102 | 5 | 45 | 16 | 11,260 | 0 | Stalled: [49.1](bugs/49.1-new-disk-never-passes-two-removals.md) |
| | 49103 | 3 | 240 | 91 | 89,472 | 0 | Held |
| | 49104 | 7 | 240 | 68 | 102,160 | 1,104 | Held |
| | 49105 | 4, one a clerk | 200 | 31 | 52,942 | | Forked: [49.2](bugs/49.2-lone-clerk-on-an-old-disk-forks-the-tape.md) |
| | 49106 | 4 | 200 | 127 | 35,385 | 39 | Held |
| c97c039a | 49107 | 4 | 81 | 36 | 11,212 | | Stalled: [49.3](bugs/49.3-clerk-spins-after-a-restart-of-the-tape.md) |
| | 49108, 49109 | 5 | 150 each | 88 | 49,620 | 24 | Held |
| | 49105 | 4, one a clerk | 200 | 57 | 41,044 | 194 | Forked: [49.4](bugs/49.4-stale-answer-lets-a-lone-clerk-fork.md). A node also exited, with a clear error, when its disk failed during its start |
| | 49111 | 4 | 430 of 1,800 | 145 | 69,501 | 38 | Stalled: 49.3 |
| | 49201 | 7 | 892 of 1,800 | 282 | 166,537 | 1 | Stalled: [49.5](bugs/49.5-new-disk-advises-giving-up-the-tape.md) |
| | 49202 | 4 | 166 of 1,800 | | | | The rig failed on a change that changed nothing |
| | 49202 | 4 | 473 of 1,800 | 147 | | | Stalled: 49.5. It was not judged further |
| | 49203 | 5 | 474 of 1,800 | 125 | 98,251 | 308 | Stalled: 49.5 |
| | 49203 | 5 | **1,800** | 296 | 416,639 | 239 | One tape. 165 confirmed orders were in no block: [49.9](bugs/49.9-joiners-first-orders-miss-the-tape.md). Four waits were over 60 s. 49.5 showed, and was not obeyed |
| 0ed71a29 | 49111 | 4 | **1,800** | 328 | 324,638 | 127 | One tape, with every confirmed order. One wait was over 60 s. 49.5 showed |
| | 49112 | 3 | 150 | 46 | 13,556 | 0 | Held, with three restarts of the tape |

In each of those five long waits, a joiner or a node on another disk had not caught up with the stream itself, and each ended with no help. Starved cores are the likely cause, but that was not shown.

## Records in which the tape alone decides

| Build | Seed | Founders | Seconds | Faults | Orders on the tape | Result |
|---|---|---|---|---|---|---|
| 4e74c1fa | 49301 | 4 | 150 | 61 | 49,256 | 20 confirmed orders were lost: 49.6. All else held |
| | 49302 | 5 | 202 of 300 | 49 | 44,583 | Stalled: 49.7 |
| 62b3d230 | 49303 | 5 | 173 of 600 | 28 | 13,398 | Stalled: 49.7 |
| | 49304 twice, 49305 | 4, 5 | 20 to 130 | 25 | 20,217 | Held. They aimed at 49.7 |
| 6751c37e | 49303 | 5 | 150 | 48 | 20,712 | Held |
| 8dd40545 | 49201 | 7 | **1,800** | 361 | 309,011 | 49.11, and five long waits. A node exited, with a clear error, when its disk failed during its start |
| | 49202 | 4 | **1,800** | 288 | 501,141 | 49.11, and five long waits |
| | 49203 | 5 | **1,800** | 424 | 421,118 | Held. Its tapes wrap, so a new disk has little to fetch |

## The records again

Another model, which had not written the tape either, repeated the three with the same seeds and limits. It also wrote the mends of what they found, so it is not independent of those.
These were release builds on eight cores, where the earlier ones were debug builds on a crowded machine. So their shorter waits are not all due to the mend of 49.10. Each new set followed a mend, and none was a plain rerun.

| Build | Seed | Seconds | Faults | Confirmed orders | Result |
|---|---|---|---|---|---|
| 7db20e07 | 49201 | 451 | | 69,227 | Proof: [55.1](bugs/55.1-proof-is-refused-for-a-block-that-status-counts.md). Then the rig crashed |
| | 49202 | 198 | | 60,462 | The rig crashed |
| | 49203 | **1,800** | 527 | 354,553 | 55.1. SaysStopped: [55.2](bugs/55.2-lone-clerk-never-says-that-the-tape-has-stopped.md). A node crashed: [55.3](bugs/55.3-damaged-refills-overflow-the-stack.md) |
| With first mends of 49.6 and 55.1 | 49201, 49203 | 900 each | | Over 300,000 | The first met another form of 55.1, and both were stopped |
| | 49202 | **1,800** | 496 | 480,165 | 55.1, 55.2, and TooOld: [55.5](bugs/55.5-a-moment-of-a-full-disk-retires-blocks.md) |
| 12f818e7 | 49201 | **1,800** | 448 | 291,275 | Proof: [55.6](bugs/55.6-newest-leapt-blocks-come-last.md) |
| | 49202 | **1,800** | 504 | 488,453 | **Held** |
| | 49203 | **1,800** | 462 | 343,147 | Proof: [55.4](bugs/55.4-new-disk-gives-up-blocks-that-peers-hold.md) |
| 1f16ad6d | 49203 | 1,425 | | Over 215,000 | The rig asked for the proof of a retired block. It was judged only for its first 1,000 s |
| 70690aff | 49201 | **1,800** | 445 | 235,878 | Proof: [55.8](bugs/55.8-verify-denies-a-block-of-the-last-clerks.md). A node exited: [55.9](bugs/55.9-a-passing-disk-error-ends-a-start.md). ToTheEnd: [55.10](bugs/55.10-old-blocks-come-at-one-window-a-round-trip.md) |
| | 49202, 49203 | 765 each | 277 | 316,132 | Stopped for the next build. Beside a compiler, two waits took 39 and 47 s |
| e878bd37 | 49201 | **1,800** | 453 | 249,625 | A node exited: 55.9. All else held |
| | 49202 | **1,800** | 434 | 483,558 | **Held** |
| | 49203 | **1,800** | 492 | 348,354 | **Held** |
| f137c29c | 49201 | **1,800** | 574 | 283,469 | **Held** |
| | 49202 | **1,800** | 565 | 476,299 | **Held** |
| | 49203 | **1,800** | 503 | 353,305 | Proof, once: [67.1](bugs/67.1-joiner-gives-up-the-blocks-before-the-latest-checkpoint.md) |

The last set had 1,642 faults, and each of its 1,113,073 confirmed orders was on the tape once.
With the mend of 67.1, at baa5d556, its author ran seed 49203 for 420 s. That held, with 77 faults and 79,572 confirmed orders.

A record of rival writers, `writers=1 seed=55002 nodes=4 rate=50 clients=few seconds=600`, held Expiry, Turns and Fence at 70690aff. It had 200 faults, 33 writers and 50,045 confirmed orders. Its judge saw four breaches that we planted.

**What changed in the test.** Another model read these changes, and found them as strict but for the first.

- `spoil-tape` took the tape's new folder for its newest segment, and crashed. It now picks only segments and the clerk's log, so nothing damages the tape's small notes.
- A proof may wait, for as long as the tape may.
- After a power cut no node had answered yet, so any old block passed for a new one in GoesOn.
- CutOff went by the last roster, and so made one check in a record. It now makes about 20.
- The excuses for witnesses are gone. The judges still see all 57 planted breaches.

**What the judge does not cover.** CatchUp, NeverEarly and Surveying are left to `evencast check`. NewHolder is checked for being told once, and not for its place among the orders. Retention is checked by an order's age, and against the peers' logs only with `keeper`.

## `evencast check`

| Where | Runs | Orders | Lost disks | Breaches |
|---|---|---|---|---|
| Simulator, at 388d33c0 and c97c039a | 1,540 seeds, from 4900000 | 21.7 million | 14,758 | None of the tape's promises. One of CutOff, like [14.1](bugs/14.1-starting-node-says-cut-off-late.md), and [one each of Proof and Retention](bugs/49.8-two-simulated-seeds-break-old-promises.md) |
| Lab, at the same | 10 of 3 minutes | 363,294 | 319 | One CutOff of 1,235 ms, at a load of about 200 |
| Simulator, at 4e74c1fa | 30 seeds | 252,232 | 239 | Seed 4940019 never recovered. It passed on a build of ten minutes later |
| Simulator, at 62b3d230 | 100 seeds | | | Seeds 4952013 and 4954012 never recovered. Both pass with the fix of 49.7 |
| Simulator, at 8dd40545 | 200 seeds: plain, `--rosters`, `--rolling` and `--damage` | | | None |
| Lab, at 8dd40545 | 5 of 3 minutes | | | None |

With witnesses, the simulator ran with each of its options, and with `withhold` as its one attack. Under 41.1 it excused 1,464 confirmed orders that were in no block, and 2,559 that were in two.
The lab ran with rosters and signers, rolling restarts, small logs, relays, posts and all three clients. `check absence` and `check reroute` were not run.

**Of the bugs that the records found, `evencast check` met only 49.7.** The simulator has an ideal engine in place of the clerks, and the lab's runs are short.

## What was wrong with the test

- The judge called 562 repeats breaches, because it saw a library's first sending and not its retries. It now counts a disk that is lost before the order's outcome.
- It blamed `evencast tape` for not retrying its first connection, which no client does.
- The signers at first obeyed any node that asked for a restart. They now obey only one that has the most blocks, and the other advice is a breach.

A second model read those three changes, and accepted them with two doubts. The second also excuses a node that was running, and NoOperator accepts a restart after any removal, however small.

We also blamed the judge for one `too_old` after a full disk, which was 55.5. And `check_tape.py` reads no joiner's subscriber, so only `check.py` saw 49.11 in one of its two records.

## Not tried

Hostile clerks, which only `tests/operate/tape.rs` runs on real sockets, auctions, an upgrade, and the targets for latency. No run stopped the tape for longer than the logs retain and then let it go on, so [38.3](bugs/38.3-orders-retire-before-they-are-taped.md) was not met.
GoesOn asks only for new blocks, so it passes a tape that is far behind.

# The hand-over's tail, and the core thread's seat

**The problem.** A member handed over in 2.6 to 6 ms at p99, where a bare forwarder took 0.3. A study on another machine had shown that the node's own threads could cause this, by taking the core thread's core, but not that they did.

All figures are of real daemons on a quiet machine of 32 Zen 3 cores, which have no IFMA, built with the profile `release`. Two runs went side by side, on 16 cores each. Pairs are p50 / p99 in us.

    evencast bench node --clerks 31 --role ordinary --seconds 10 --seed 9601 --floor

## The cause
That machine's kernel packs woken threads onto cores that are already awake. It moved 8faa7a69's core thread 78 times a second, which then waited for a core for 9% of the time. The node noticed a move only in a whole turn, at most every 20 ms, and its chores then took a millisecond to move the other threads. In one traced run, whose p99 was only 1.5 ms, 28% of the slow orders' wait was spent off the core, and 17% behind a helper.

## What each change gains
| In order | Hand-over | p99 in calms | Moves a second | Waiting for a core | Cores |
|---|---|---|---|---|---|
| 8faa7a69 | 174 / 6,029; 176 / 4,575 | 2,150; 2,134 | 78 | 9% | 0.95 |
| 7a1e0716, with this round's first fixes | 178 / 2,525; 182 / 3,549 | 1,812; 1,274 | 47 | 5% | 1.00 |
| **Threads enrol, and are moved in the same turn.** An invited helper gives way | 176 / 1,383; 178 / 1,080 | 1,514; 1,185 | 70 | 3% | 0.94-0.97 |
| The same with grouped checks, on seeds 9602 and 9603 | 174 / 1,435; 173 / 1,016 | 1,545; 1,097 | 82 | 3.5% | 0.92-0.94 |
| **The core thread holds on to its core** | 156 / 605; 167 / 720; 161 / 624; 166 / 700 | 313 to 364 | 0 | 0.15% | 0.90-0.94 |
| The sleeping forwarder | 115 / 318; 98 / 221 | | | | |

A lone clerk went from 173 / 2,238 at 7a1e0716 to 173 / 732 with the first change, and to 164 / 659 with the second. In the last two rows' runs some orders were missing, through [200.2](bugs/200.2-orders-behind-two-openings-are-skipped.md), which their base had.

**Following the thread was not enough.** I first took pinning for wrong, since a pinned thread waits behind a trader that the kernel has put on its core. But each move still left it queued behind whatever ran on the new core, and only then could it clear that. So it now holds on, and reads the kernel's account of its waits every 100 ms. If they pass 2% it lets go, for twice as long each time and a minute at most, and is followed as before. Following takes 1% of its time at most. A node with fewer than three sending threads has no seat, and none of this runs.

**Did the fixes since 8faa7a69 cost this path anything?** The core thread took 0.63 cores against 0.57 in both pairs, and 5 us more at p50. One pair on a busy Zen 5 showed no difference (0.59 each). A thread that is preempted less also takes smaller turns, so I could not tell the fixes' cost from that. It now takes 0.59 to 0.64.

## What did not show
Each is one run, or two, beside the 156-167 / 605-720 of the same build without it.

| Trial | Hand-over | Cores | Verdict |
|---|---|---|---|
| The chores purge mimalloc's arenas, and threads walk their freed blocks a hundredth as often | 172 / 675 | 0.93 | Kept, since the study had seen that hold the core thread for 2 ms. It was 973 us at p99.9, against 1,019 to 1,227, which one run cannot prove |
| Polling for 15 us before a sleep | 165 / 726 | 0.99 | Lost. With 25 us it had first seemed to halve the p99, but a spinning node ran beside it, and the kernel had stopped moving the thread |
| The courier sends all but lone datagrams, and the tape's news comes in quarters | 173 / 816 | 0.95 | Lost |
| Short turns from the scheduler | 166 / 629 | 0.91 | No gain |
| A helper is woken after 300 us without a pause | 169 / 752; 158 / 739 | 0.94-0.97 | Lost. With both ends spinning it gave 47 / 400, against 46 / 371 |
| The same after 150 us, with short turns, the purges and the quarters | 152 / 558 | 0.93 | Worth three more runs |
| No helpers, before the thread held on | 171 / 5,370 | 0.89 | A burst needs them |

Commit 0f6c8b41 has these switches, and the stamps.

## Where the time goes
The trial's core thread stamped the end of each step, and each order's wait was split by those stamps. These are microseconds.

| | Waking | Reading | Opening | Decoding and checking | Encoding | The write | Books, timers, untimed sends | The client | In all |
|---|---|---|---|---|---|---|---|---|---|
| The typical order | 21 | 11 | 6 | 40 | 6 | 36 | 2 | 42 | 166 |
| The order at p99 | | 62 | 52 | 296 | 24 | 60 | 70 | 87 | 669 |
| Both ends spin: typical | | 7 | 2 | 22 | 2 | 4 | 1 | 7 | 46 |
| At p99 | | 35 | 27 | 189 | 17 | 13 | 29 | 35 | 351 |

**I expected lumps to make the tail, and they are a tenth of it.** Untimed sends, timers and the tape's news that took over 100 us came to 0.2% of the time, and most of that is the node's own notices, which must not wait. What is left of the p99 is bursts, and nearly half of it is arithmetic.

| Thread | Cores | On what |
|---|---|---|
| Core | 0.61 | Checks 0.17, writes to the subscriber 0.15, reading 0.09, sleeping and waking 0.07, opening 0.04, the books 0.03, encoding 0.02 |
| Senders | 0.15 | Five bursts a second to 4,000 peers, and the rig's capture of them |
| Relays | 0.06 | Sealing and sending, mostly in the kernel |
| Helpers | 0.04 | Bursts |
| Tape, log and API | 0.02, 0.02, 0.01 | Copying, and no function stands out |

## Against the targets
These are single runs of 4c3c6848 on seed 9611, in which no order was missing or wrong. The fast ones lasted 2 or 3 s, and the one at 150,000 had the machine to itself.

| | Target | Measured |
|---|---|---|
| A member, over the forwarder | 1.25 / 2 | 1.44 / 2.8, or 153 / 737 against 106 / 260 |
| A lone clerk | 1.25 / 2 | 1.44 / 3.7, or 151 / 895 against 105 / 241. The host stalled the machine in this pair of runs |
| Both ends spin | 35 / 200 | 42 / 341, where the forwarder had 27 / 116 |
| A member's cores | 0.7 | 0.87 |
| One-order batches within 5 ms at p99 | 150,000 a second | 120,000 gave 310 / 951. 150,000 gave 326 / 12,214 |
| An uneven 100,000 orders/s | 5 ms | 303 / 5,542. Earlier, on another seed, it was 367 / 3,310 |

So every target is still missed. **The rig is near its own limit at the last two.** Its one feeding thread was 19 to 29 ms late at p99. That flattened the uneven flow's bursts to 300,000 orders/s, from 500,000, and it turns the even flow's stalls into bursts.

## What stands in the way
- **The p50.** Waking, the write and the client are 99 us of 166, and the forwarder pays as much. It is charged 14 us for a batch. But the typical order comes in a relayed body, whose decoding and check take 22 us on a core that spins, and 40 on one that has just woken.
- **The write.** It takes 25 us, against 3 on a Unix socket to a client that spins, so it is the kernel's TCP and its waking of the client. A client that polled during a burst would save most of that, but on its own core's account, so I did not build it.
- **0.7 cores.** The core thread and the senders alone take 0.76 on this processor. Only fewer wake-ups and writes would mend that, which means instants on a common grid.
- **150,000 batches a second.** The core thread never sleeps there, so a stall takes long to clear. Before the grouped checks, a batch took 2.0 us to open, 1.3 to book, 1.0 to check, 0.9 to write and 0.5 to encode.

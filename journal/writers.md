# Writers

Only the node that took an order knows its id, so a trader could not move to another node without doubling orders. Nor could a standby shut out a primary whose orders were still on their way.

## The design

1. **A writer numbers its orders, and the tape counts each turn once.** So a node keeps no state for it, and sending again is safe anywhere, at any time. Each new connection begins with every turn that the tape has not shown. A turn that has gone stale is sent empty.
2. **A writer's number is the block in which its opening stands.** An opening says which block its sender had reached, and fences only a writer from before that. So one that was held up for 8 s does no harm.
3. **Any turn renews the lease, from its instant.** There is no renewal message and no closing. Leases end between blocks, so an engine cancels first and matches afterwards.
4. **A standby repeats an opening that stands only if the name is free**, five times a lease.
5. **The clerks keep the open writers in the cut**, which every certificate covers, so checkpoints have them. A block states the writers that it concerns, before and after. A reader replays one function over the block's orders, and needs no state.
6. **A firm is named by a signed roster**, and by default each node is one by itself. The clerks judge a block by that block's roster. Names belong to firms, so a stranger has no way to speak of another's writer.
7. **Each firm has room for its share of 8,192 writers**, from 2 to 64. A lapse frees the room, and orders under unknown names take none.

## Options that lost

| Option | Why not |
|---|---|
| Each node works the marks out by itself | A checkpoint's writers would then rest on the word of whoever passed it on |
| A block lists its void orders | A member that alternates good and void orders could push a proposal over its size limit, and stop the tape |
| The client chooses the number, from its clock | It would save a round of the tape, 0.7 s worldwide. But two programs that chose alike would take each other's turns |
| A firm is a prefix of its members' names | Names cannot change, and an applicant could ask for another's prefix |
| A standby waits to read the lapse | It costs one more round of the tape, and up to 0.5 s for an idle block |

## Figures

`bench/failover.py` ran real daemons of the debug build, on a machine that was busy with other work. The maker sent 500 orders a second, and another member 2,000, except where it says 200. Times are in seconds, from the fault until the first later order has its place on the tape, and until that order is final. No trial had an order doubled or out of turn.

| Venue | Lease | The standby takes over: trials | Place | Final |
|---|---|---|---|---|
| 4 in one city, Rust | 1 | 9 | 1.15 to 1.33 | 1.24 to 1.43 |
| The same, Python | 1 | 6 | 1.29 to 1.36 | 1.38 to 1.46 |
| 7 worldwide, Python, 200 orders/s | 1 | 6 | 1.92 to 2.10 | 2.43 to 2.77 |
| The same, another seed | 0.75 | 6 | 1.75 to 2.04 | 2.45 to 2.76 |
| One city, while other venues shared its eight cores | 1 | 15 | 1.22 to 3.29 | 1.38 to 3.64 |
| Worldwide, likewise | 1 | 15 | 1.87 to 3.72 | 2.44 to 6.52 |

**The goal of 2 s is met in one city, unless its cores are oversubscribed, and missed worldwide.** There the lease, the wait for the next opening, two holds and one round of the tape add up to about 2 s. A lease of 0.5 s was no cure on the shared cores: in 24 trials two primaries lapsed when their nodes failed, and one standby never traded. We did not find out why, and suspect the first wrong guess below.

When only the writer's node failed, its next order had a place within 1.01 s in every trial with a lease of 1 s.

At 4118ab5f, 24 more trials in one city gave the standby a place in 1.14 to 1.31 s, and a moving writer in 0.69 s at most.

Four writers also ran for 370 s on five nodes, through 100 kills, pauses and lost disks, with bursts over the rate limit. Each of 341,779 confirmed orders stood once and in turn, and none that ended as expired, fenced or not sent stood. The tape voided 19,894 repeats.

## A faster standby

Two things kept a standby waiting worldwide. A dead node's last orders [prolonged the lease](bugs/67.2-late-orders-prolong-a-dead-writers-lease.md) by 0.6 s. And its next opening came up to 0.2 s after the lapse, so it now opens eight times as often once the holder is overdue.
These are seven real nodes on a busy machine, with two trials of each fault. Only the second change can act when just the maker dies.

| The standby has a place after | Before | With both |
|---|---|---|
| The maker dies | 1.89, 1.90 s | 1.84, 1.86 s |
| Its host dies | 1.90, 2.55 s | 1.91, 1.93 s |
| Its host hangs | 2.52, 2.61 s | 1.82, 1.96 s |

Six more trials at 332b5ce8, on another seed, gave 1.87 to 1.95 s. That order is final about 0.55 s later. What is left is the lease, two holds and the round in which the standby learns its number.

## Wrong guesses

1. **That a writer could drop its node and then dial the next.** When the tape stalled because the spare node hung, the writer left its good node for 0.4 s. It now keeps a connection until the next answers. The table is from before that change.
2. **That a node need not know a writer's ids.** A trader who settled an unknown order with a plain retry doubled it (60.1).
3. **That several endpoints were harmless to a plain publisher.** Its retry could reach another node than the first attempt had. Such a retry now only asks.
4. **That an order submitted after the fault was ordered came after the fault.** The benchmark showed moves in 0.02 s, from a node that had yet to be paused.

## What it costs

An idle writer, and each standby, sends five empty orders a second to the whole venue. Every subscriber gets them, and gets an order again, marked as a repeat, if its writer has moved.

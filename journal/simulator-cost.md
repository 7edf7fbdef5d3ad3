# What a simulation costs

At 8dbe794, a start of 4,000 nodes and one measured second under `host-only` took 4,400 core-seconds and 26 GB. Every figure of fairness waits for such a run.
The goal was 1,500 and 12 GB, with the same results. [simulator.md](simulator.md) has the engine and the earlier trials.

Every run here is listed, on `clean`, under `host-only:without=queue-at-sender`, with five orders a second for each node.

## Each change by itself

| Change | Run | Core-seconds | Peak memory | Results |
|---|---|---|---|---|
| End the run once only colluders' batches are unread | 1,000 nodes, 200 s of start, one run each on a busy machine | 674 to 431. The load differed too, and by the log a quarter of the first run's time was the needless part | 2.26 to 1.99 GB | The same head start, delay and deliveries |
| mimalloc, for glibc with huge pages | 2,000 nodes, 30 s of start, 32 quiet cores, three runs each | 365-419 to 288-296 | 5.25 to 5.55 GB | The same |
| Hellos in flight without their padding, and ledgers that forget the start | 1,500 nodes, 20 s of start, side by side on a busy machine | 136 to 134 | 3.78 to 3.44 GB | The same bytes |

**The first was a bug.** A run goes on after its last order until every batch has been read, or for 10 s. A colluder that signs two versions is barred, so some of its batches are never read.
"One measured second" was therefore eleven, in which stuffing colluders had 76 million orders repaired, beside 3.5 million honest deliveries.

**mimalloc had been tried twice, and dropped.** Both trials ran on two threads. With more, one thread frees what another allocated, and glibc locks the owner's arena: on five threads 6% of the time was in that lock.
A cache of 4,000 freed blocks in glibc won back most of it (121 to 103 core-seconds, against 92 on mimalloc), on more memory than mimalloc takes. The daemon is the same program, so the allocator is chosen at the start of the process.

## At 4,000 nodes

A listed venue under `host-only` without `queue-at-sender`, on seeds 88101 to 88103 and 32 quiet cores, in turn with 8dbe794. The second column has these changes, the mend of the lost report and the rule for late replies, but no watchers and no hold.

| Simulated | 8dbe794 | After | Aim |
|---|---|---|---|
| Core-seconds | 5,717-6,285 | 3,417-4,507 | 1,500 |
| Memory | 27-28 GB | 32-33 GB, and the rise was not traced | 12 GB |
| Head start at p99 | 3.3-50 ms | 490-501 us | 300 us |
| Most probes a second at a router | 11,207-19,570 | 12,021-17,920 | 350 |
| All fair | Not by 200 s | 187 s, 193 s, and not by 200 s | 120 s |

## Wrong guesses

- That the start was nearly all of the cost. I had not read the run's own progress lines.
- That mimalloc's delay in giving pages back explained its larger peak. A delay of 10 ms changed nothing.
- That the padded hellos cost time. They showed as 5% in the profile, but that was the first touch of fresh memory, which the next user of those pages now pays.

## What is left

No function takes over 4% of the time. Memory is what each node keeps for each peer, 16 million times. By a heap profile at 500 nodes, in bytes a pair:

| | Bytes | Could go |
|---|---|---|
| The tracker's place and station | 356 | Most of it is state for tracing and auditing, which only watchers need |
| The session | 232 | Little: four windows against replay, and the key for hellos |
| The head of each chain | 96 | Little |
| Witnesses and attesting | 51, and 140 of words at that size | With the witnesses |
| Each publisher's audience, links and calendar | About 90 | By sharing them among bursts |

12 GB allows 750 bytes a pair.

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

## The second attempt: the product's own state

Watchers had since been added, and the run took 3,450 core-seconds and 35 GB. This time only layout and cost could change, so the report of a seed had to stay the same, byte for byte.
That was checked at 300 nodes after each group of changes, and at 4,000 at the end. The heap was sampled with jemalloc's profiler, preloaded.

| 4,000 nodes, seeds 64101 to 64103, 125 s of start, 32 quiet cores, in turn | 891fc32b | c7d8b1cb | Aim |
|---|---|---|---|
| Core-seconds | 3,384-3,869 | 2,332-2,425 | 1,500 |
| Memory | 35.1-35.6 GB | 21.7-21.9 GB | 12 GB |
| Seconds on the clock | 162-192 | 108-110 | |

**Both aims are missed.** The three reports are the same, but for three new fields. Their simulated head starts at p99 are 301 us, 300 us and 88 ms, and the last was not traced.

### Memory, change by change

These are bytes for each pair at one site of allocation. The profiles were taken at 1,000 to 2,500 nodes, so what a node keeps once, whatever the size, is given in kB.

| Change | Before | After |
|---|---|---|
| A lot keeps each word once, with a bit for each watcher that says it. False watchers all say the same three things of every site | 360 | 60 |
| Places are boxed, so that a hash table's empty slots are small. Flows and rivals, which only a tiny venue uses, take room when first written | 300 | 128 |
| A watched publisher keeps its first readings inline, and peers' answers in a box | 200 | 77 |
| A simulated disk's undo list boxes its rare records | Up to 453 kB | Up to 82 kB |
| A calendar whose bursts are over is given back | 54 | 8 |
| A session's gaps are 16-bit and boxed, and so is its window for shares. A peer's second key for hellos is kept apart | 232 | Under 180 |
| The queue of handshakes shrinks. It waited to be empty, which it never was | 31 | Under 5 |
| An intake gives its room back after a backlog | 28 | 2 |
| `barred` and `held_by_most` leave each chain's head | 96 | 81 |

### Time, change by change

The machine was too busy to time a change of a few percent, so these are shares of a profile at 1,500 nodes, taken before each change.

| Change | Its share |
|---|---|
| A page that repeats a watcher's last is compared, and not filed again | About 12%, of which half remains as cache misses |
| Each thread reuses the small blocks that it has just freed. mimalloc's own lists had left the cache | 9% |
| `seeks_branches` went through every peer after every input of the first 28 s, and only then asked whether the venue was tiny | 3%, and 9% of those seconds |
| A false watcher sorts its members once | 2% |
| A starting node went through its 128 assessors at every timeout | 1%, and 9% of the handshakes |
| A sweep remembers its next turn; stations rule out races before peers are asked | 1% each |

Side by side at 800 nodes on one thread, the freed blocks, the branches, the assessors and the races together took 99 core-seconds to 85.
Threads now also take the shards that they had last, and a lot skips the search for a member with no word. Neither was timed by itself.

### Wrong guesses

- That an event waits mostly for its node's core to come from memory. Prefetching the whole core and estimator before a node's turn gave 84.6 core-seconds against 84.7, and was dropped.
- That the tracker's places were the largest part. At the peak it was watchers' words.
- That 4,000 nodes would take 16 GB. That came from a run of 2,200 whose start was cut short, so that few nodes published. The measured second adds four fifths to the heap.
- An incremental release build inlines nothing across crates, not even `NodeId::index`. The first profile was of one.

### What is left

No function takes over 5% of the time. At 2,500 nodes the handshakes take an eighth, the rest of the start two thirds, and the measured second a quarter. The heap there peaks at 1,200 bytes a pair:

| | Bytes | Could go |
|---|---|---|
| The tracker's places, stations, peers, alarms and sweeps | 235 | A place's facts could be shared between nodes, which only a simulation would gain by |
| The session, and its link | 200 | The key for hellos, if the stand-in cipher had a shorter one |
| Each chain's head, final head and tail | 190 | A final head that equals the head |
| Watchers' lots and words | 77 | Little |
| Watched publishers | 77 | Little |
| Proofs of forks, and the branches left | 57 | By sharing them between nodes |
| The simulated disks | 41 | The undo list, in a run with no crash |
| Some thirty others, none over 25 | 320 | |

12 GB allows 750 bytes a pair, with the allocator's slack.

## Growth with the roster

A node's memory, handshakes and idle traffic may grow no faster than the roster. `bench/growth.py` measures them, and every simulation now reports the last two.

| Members | 400 | 2,500 | 4,000 | 10,000 |
|---|---|---|---|---|
| A real daemon's peak memory, at 891fc32b and 1,000 orders/s, one run each | 44 MiB | | 97 MiB | 175 MiB |
| Hellos that a node sends, simulated | 898 | 3,531 | 5,150-5,165 | Not run |
| The median node's idle datagrams a second, out, simulated | 77 | 116 | 131-137 | Not run |
| The same in Mbit/s | 0.19 | 0.73 | 0.87 | Not run |

All grow more slowly than the roster, so nothing needed mending. The daemon takes 13 to 15 KiB for each member. It is given its distances, so that leaves out the tracker, which takes about 0.3 kB a member in the simulator.

The simulated rows come from runs under the attack above, at c7d8b1cb, and idle means the last 10 s of the start. The script's own venue is honest, and has been run only at 400 members: 744 hellos, 56 datagrams a second and 0.17 Mbit/s.

**10,000 nodes had not been simulated then.** [A calm run](figures-of-0.5.0.md#ten-thousand-simulated-nodes) has since been made. At the 1,360 bytes a pair of 4,000 nodes they would take 136 GB. A smaller share of them would publish in one second, and fixed costs would weigh less, so my guess is 95 to 115 GB.
Give such a run `--warm-up-limit 300`: a start that is cut short measures a venue in which few nodes take orders.

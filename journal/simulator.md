# The simulator's engine

The load is 80 million datagrams a virtual second, after a cold start of up to 30 virtual minutes, on
4,000 real cores. It had to fit in 20 GiB, and give one result on any number of threads.

## Steps

No packet goes from host to host in under 250 us, so within such a step every node can run alone. Letters
are sorted by receiver, time, sender and the sender's own count, so sharding cannot change the order.
Splitting by city was rejected on paper: it allows longer steps, but the largest metro holds a quarter of
the nodes, which caps the gain at four threads.

Thirty minutes is 7.2 million such steps with a few dozen events each, which no barrier can pay for. The
way out is that the core takes kernel timestamps. A packet that is handled a step late, with its true
time of arrival, is what a daemon sees when it wakes late, and it changes no estimate. So the warm-up steps
by 20 ms. Routers and colluders act at the packet's true time, even when that lies in a finished step.

That went wrong in one place. Nodes choose their neighbours by timing the handshakes, and a node that is
busy with 4,000 of them answers up to a step late. The handshakes now run in exact steps. Looking into it
showed that a real start has the same trouble, from its 4,000 key agreements. The simulator now charges
those, and the core times its near peers again once the rush is over.

## Barriers on a busy machine

The first form gave each step to rayon (`par_iter_mut` over four shards a thread). With compilers on the
same 20 cores, a 4,000-node run on 20 threads got 2.7 cores. The guess was that a thread which loses its
core in the middle of a shard stops all the others for a time slice or more.

The second form (`lockstep.rs`) has no leader and yields between shards, so that a thread tends to lose
its core while it holds nothing. Timed in turn, at 1,000 nodes and a load average of 30 to 57:

| | Wall, s | User, s | System, s |
|---|---|---|---|
| rayon (1d622bb) | 20.6, 21.3 | 46.9, 41.9 | 6.9, 3.5 |
| lockstep | 21.4, 15.5 | 43.5, 41.9 | 1.6, 2.1 |

That is less than was hoped, and within the noise of that machine. Much of the shortfall was no barrier's
fault: the simulator ran at a lower priority than the compilers, and was getting about its fair share.
Lockstep stayed for its lower system time.

## Memory

- **Logs.** 4,000 nodes that each keep every publisher's last batch hold 16 million batches. Since batches
  are chained by hash, a node's copy of a stream is named by its last batch. The batches are kept once,
  and a log is four bytes a publisher, with an undo list for crashes. The short retention that was
  planned for full size proved unnecessary.
- **Packets in flight.** About five million copies are in flight at once. A letter holds a reference to
  its burst, and the copy is sealed on arrival, on the receiver's thread.

## Speed

Filing each letter into the receiver's queue, under its lock, was the largest single cost of a warm-up
(11%). Senders now append in one copy, and the receiver files. After that the profile is flat: the core's
own hashing leads with 14%. Transparent huge pages saved 11% of user time and cost some of that again in
system time (87.6 + 5.4 s against 98.6 + 2.1 s), so they were left out.

## Long runs at a low rate

An hour of churn at 4,000 nodes is 1.4 billion reads, each with about five events. Such a run mostly waits for memory: an
event touches one session and one chain out of 16 million, and no function takes over a tenth of the time. These were
timed on 30 s of churn with its cold start, on an AMD VM whose load moved single runs by a tenth, so pairs ran side by side.
All but the longer step gave the same report, byte for byte.

| Tried | Nodes | Effect | |
|---|---|---|---|
| Loading 64 letters' sessions and chains in a row, before handling them | 1,500 | 150 to 134 s of CPU | kept |
| Giving back the room of letter lists after a rush | 1,500 | 1.74 to 1.51 GiB | kept |
| mimalloc, preloaded | 1,200 | 90 to 82 s; 91 to 77 s with its large pages, on a fifth more memory | not linked in, since the daemon is the same program |
| glibc's huge pages | 1,200 | 91 to 89 s | no |
| Fat LTO; a profile-guided build | 1,500; 1,200 | No gain that the noise did not hide | no |
| Steps of 20 ms for 5 ms | 1,500 | No gain, and repair took 49 ms at p99 for 19 | no |

The last two were wrong guesses. I took the cost for each node's core going cold between steps, which longer steps would
cure, and then for branches. It is each peer's state, which is cold at any step.

The recovery watcher had a duty for every sender in every event, kept them all, and looked at them on one thread. It now
looks on all, and keeps only the figures of an event that is over. A heap profile of 15 minutes of churn found one more
thing that grew, in the product: a node that had joined and replayed ten minutes of history kept 2.6 MB of empty queues.
What still grows is the archive and the meter's lines, about 0.5 kB an order, and 0.5 kB at each node for each id that has
ever been a member.

## Huge pages, at the second try

The figures had outgrown their budget, so the start of a listed venue under `all` was profiled again. The guess was that a few paths for probes would dominate. They do not. At 1,000 nodes
the allocator takes 18%, the listed estimator with its prober 15%, and no function of ours over 3%. An event costs about 4 us, nearly all of it in cache misses across the product's own state.

The table above found nothing in glibc's huge pages. My reading is that `glibc.malloc.hugetlb=1` covers a thread's heap only as far as it reaches when it is made, which is a few pages. `top_pad` makes each heap at its full 64 MiB.
These are seconds of user time for 25 virtual seconds at 1,400 nodes, on two threads. The machine was very busy, so each row is a pair that ran side by side, and rows cannot be compared.

| One | The other | Seconds | Peak memory, MiB |
|---|---|---|---|
| Nothing | Huge pages with `top_pad`, a cache of 500 freed blocks, and no fast bins | 96.7, **74.5** | 2,160, 2,142 |
| Nothing | Only that cache, and no fast bins | 117.2, 115.7 | 2,154, 2,182 |
| **Only huge pages with `top_pad`** | All of them | 94.2, 94.5 | 2,137, 2,180 |
| All of them | mimalloc, preloaded, with large pages | 86.4, 88.2 | 2,147, 2,332 |

So the whole gain of 23% is the huge pages', and the allocator's own share of the profile was a symptom. At 500 nodes on one thread they gained 8%. `evencast sim` now starts itself again with those two settings,
since glibc reads them only at the start, and a global allocator would also be the daemon's. The time is still mostly spent waiting for memory. Less of that needs smaller state for each peer in the product.

## The attack table

Each attack needs an honest twin and a noise run with the colluders in the same seats. Many attacks move nobody, so honest
runs are kept under a hash of the seated network, its events and its roster. A seed of the 24 attacks then takes 52 runs
and not 72. A job first makes any honest run that nobody has begun, then its attack, and only then waits, so that jobs
which start together do not all wait for one.

## What it charges

The first sender model let any of a node's eight threads take over at once from one that had stalled. The
daemon does not do that: it calls helpers only for crowds, and a second thread looks in after 400 us. The
model now does the same.

The first stalls were guessed from two published percentiles: 1 ms twice a second. Timing 500,000 sleeps
that ended in a spin, on cores of their own, gave 0.14% over 100 us, 0.03% over 1 ms and 0.0018% over 5 ms,
with a worst of 6.7 ms. The model is fitted to those, plus a 14 ms stall every 1,000 s.

The first comparison with the lab showed the simulator too kind on the early side (35 us against 62 us at
the median). It had no cost for a thread that wakes to send a lone copy, which the daemon's benchmark put
at 12 us at p50 and 60 us at p99. With that charged the early side is 52 us.

When the core began to send each small copy twice, the simulator lost both or neither, since a packet's
luck was keyed by its batch and payload. The repeat now has its own key.

A second comparison, with `direct-ping` at 100 nodes and the lab's own lateness taken out, gave 83 us at the
median against the lab's 103 us. Raising a small venue's waking cost from 12 to 21 us closed that. Runs that it
was not fitted to came out 7 to 11 us under the lab.

The simulator's added delay is 4.4 ms at p99 where the lab's is 7.1. Timing every `fdatasync` of a 50-node lab gave 0.43 and
0.63 ms at p50, as modelled, but 3.9 and 4.4 ms at p99, where the model stops at 1.8 ms. So the disk's tail is a likely
part. It was not charged: other work had overloaded that machine, and with logs on a tmpfs the lab still added 33 to 53 ms
at p99. The comparison needs a quiet one.

Those costs were a Xeon's, and the Zen 3 that the benchmarks ran on is slower. The simulator gave a crowd of 1,000 its copies in 194 us, on 8 threads at 1.55 us,
where the daemon needs 230 on 16 at 3.5. The cheaper copy also let a busy publisher close a batch every 3 ms, where the daemon waits 4.5. And four threads shared
each check perfectly, so a core took 81,000 batches a second, where 60,000 is the most that has been seen. All three now follow the daemon (1bda1c6). Planning was
already charged enough: 140 ns a copy, for a thread that takes 810 us over a relayed burst. It is still kind to a node that seldom sends, whose crowd takes
about 290 us from cold.

## What it found in the product

At 4,000 nodes even flow worked at once. Uneven flow refused 14% of orders, with the busiest node sending
11.6 Gbit/s. Driving the planner alone, at 25,000 orders/s and 4,000 peers:

| Share of each slot open to shards | Refused |
|---|---|
| 60% | 35-59% |
| 80% | 0-16% |
| 90% | none |

The first guess was that a city's shards fell due in clumps, on top of the batch before. Scattering them over
3 ms changed nothing at 60%, and at 90% the control without it refused none either, so it was dropped and never
landed. Larger groups with guests then cured the honest case, and the share stayed at 60%. That was too early: with
`withhold`, 4,000 nodes refused 3-7% at 20,000 orders/s and 33% in a burst. At 90%, with lone peers counted against the
bypasses' share, they refuse none and 9%.

It also showed that two sending threads at 1,000 nodes refuse 37% of a burst where eight refuse none, and that
repair took 236 ms at p99 under `withhold` until fetches were hedged.

# The wait between the wire and the trader

Two kinds of AMD EPYC VM were used. **Zen 3** (32 cores, idle) has no AVX-512. **Zen 5** has it, and was an 8-core VM or a busy shared one.
Figures are from `evencast bench node --seconds 4`, one run each, unless they say otherwise. Tails varied up to twofold between like runs.

## The floor
A C program that only passes UDP datagrams to a blocked TCP client, at 20,000 a second on Zen 5:

| The forwarder | p50 / p99, us | Cores |
|---|---|---|
| Blocks (`recvmmsg`, `ppoll` or `epoll`) | 70-78 / 132-160 | 0.33 |
| Spins | 39 / 84 | 1.01 |
| Spins, and so does the client | 17 / 48 | 1.01 |
| Blocks, at 500 a second | 168 / 350 | 0.03 |

So two wake-ups take three quarters of the aim of 200 us and half of the aim of 0.6 cores. Spinning buys one aim with the other, and I did not build it in.

## Why the lab had become four times slower
Nothing in the daemon. The lab gives core threads idle priority, and the baseline also pinned each to a core. a0d7e0c let them float, after they
had starved on a shared machine, and the kernel leaves floating idle threads queued behind each other. 128 nodes, 1,000 orders/s, Zen 3, p99 in ms:

| Core threads | Added delay | Hand-over | Head start |
|---|---|---|---|
| 0.1.0, idle and floating | 201 | 248 | 118 |
| 0.1.0, idle and pinned | 37 | 49 | 17 |
| A build of this work: idle and floating | 275 | 348 | 96 |
| ... idle and pinned | 75 | 175 | 14 |
| ... ordinary priority, floating | 66 | 39 | 33 |
| ... the same, logs in memory | 16 | 17 | 16 |

The lab now pins them when it has the machine to itself. What is left is the machine: the nodes use 15 of their 25 cores on average, and the flow
has bursts of five times its rate. Their profile is flat, and mostly cold caches, page faults and waking.

## Signatures stay before the hand-over
They were about half of an ordinary node's work. Three designs would take them off the path.

| Design | Why not |
|---|---|
| Hand over on the session's seal, and check afterwards | The seal proves the sender only to this node. A publisher could show one peer an order that no other gets, with no proof against it, and a trader acts before the withdrawal. It saves no CPU either. |
| A signature over the sealed body, checked before the key comes | It helps only relayed batches, a minority of the signatures in the uneven flow and none in the even one. The same thread would still do the work. |
| Check in batches | Groups form only when the node is already behind. |

So I made the check cheap, and a subscriber is shown exactly what it was before. Microseconds for the curve's part, on Zen 5:

| Way | |
|---|---|
| A comb on dalek's public addition (0.1.0) | 16; 24 on a loaded machine |
| Eight combs in AVX-512 lanes, inverse by a power | 12 on that loaded machine |
| ... by crypto-bigint (e00d617) | 8 on it |
| **... by our own division steps** (0.8 us) | **5.8**; 7.1 over 4,000 keys |
| **Without AVX-512: affine tables on fiat-crypto** | **10.4**; 11.3 over 4,000 keys |

An earlier entry turned this down as bespoke cryptography. It is, but on public values, and it can only pass a signature whose `R` it has
reproduced; all else goes to the library. It is tested against dalek and the Wycheproof and ZIP 215 cases. dalek still makes the tables. It gives
away only a point's y, but adding a point of order 4 turns x into y.

I built the lanes first, and saw the even flow's p99 go from 1,721 to 374 us on Zen 5. Then the Zen 3 showed no gain at all: I had assumed that
all the EPYCs were alike. Shards went from GFNI to AVX2 for the same reason.

A table now takes 150 us to make. Made on demand, 4,000 of them overflowed the socket, so the main thread makes them all at the start.

Helpers for a backlog stay. On Zen 3, without them, the even flow's p99 was 816 us against 501, and the busiest node's 14 ms against 5. Waking them at a
backlog of four cost 0.4 cores and made it worse.

With AVX-512 they gained nothing at first, and were off. A profile of only those 2 ms windows in which the core thread never slept showed why: a seventh of
its time went on reading the clock, while it waited for a helper that had taken the very next signature. It now checks a later one meanwhile (c4b09f9).
Hand-over with the uneven flow, p90 / p99, two runs each in turn:

| | Before | After |
|---|---|---|
| Zen 3: the core waits, or works | 933 us / 5.5 ms, 1,637 us / 8.0 ms | 469 us / 4.0 ms, 536 us / 2.5 ms |
| A busy shared Zen 4: no helpers, or these (318f6ec) | 875 us / 6.4 ms, 1,489 us / 8.4 ms | 411 us / 1.8 ms, 367 us / 2.7 ms |

With them Zen 3 keeps up with an even 60,000 orders/s, at 936 us at p99.

## Booking has its own thread
Booking a relayed burst for 4,000 peers takes about 750 us, and its profile is flat. A booking now owns what it needs and borrows the calendar,
so the core stays one state machine, and the simulator runs it in place. I did not book during the sync: a slow sync would then move a burst that
is already on the calendar. With the old margin of 500 us one burst in seven was postponed, so the margin now grows with the venue.

## The busiest node's senders
A copy costs 2.4 to 3.4 us here, most of it the kernel's veth and the capture. Spare shards had taken the node from 6.9 cores to 8.5, with every thread full. On Zen 3:

| | Burst to 1,000, p50, us | Cores | Added delay p50 / p99, ms |
|---|---|---|---|
| 0.1.0 | 366 | 6.9 | 7.1 / 14.9 |
| With spares, 8 threads, a batch every 3 ms | 449 | 8.5 | 7.1 / 15.0 |
| Every 4.5 ms | 383 | 6.5 | 7.9 / 14.9 |
| **Spaced by their cost, 16 threads** | **234** | **7.5** | **7.5 / 13.9** |
| The same, calling helpers at twice the load | 338 | 6.0 | 8.1 / 12.7 |

I kept the tighter burst, since it is everyone's head start and cores are only the publisher's cost. Four cores would take a batch every 8 ms or so, and
6 ms of added delay is less than a batch's wait and a body's lead together. Those two aims cannot both be met with a key for each peer.
Nineteen threads gave 228 us where sixteen gave 230, so more threads will not halve 0.1.0's burst.

## A small venue pays for waking, not for checking
At 200 orders/s a node's core thread ran 1,018 times a second, five times for each order, at 30 us a time. Digests alone were about 300 of those: a timer
2 ms after each batch, and two feeders' datagrams. But no peer is given a batch until its embargo ends, so that early digest repaired nothing sooner. It now
waits 7 ms and names more batches (b43aa64). With that, and up to six acknowledgements sent without the courier, 40 nodes on Zen 4 went from 1,003 runs and
28 ms a second to 883 and 21 ms. On Zen 3 at 100 nodes the gain was smaller: from 3,700 orders for each core-second to between 3,850 and 4,400.

Five times gossipsub's would be 6,900, or 29 ms a second for a whole node. By my estimate the copies alone, with their sending and their syncs, take 25. I saw
three more cuts, and took none:

| Cut | Why not |
|---|---|
| Rarer digests where copies go twice | It leans on the model's independent losses. Real ones come together, and repair would take 38 ms, not 14. |
| Witnesses sync every 50 ms, not 25 | About a tenth of the CPU, for slower confirmation. |
| A second socket for acknowledgements, read only when awake | About 4%, for a new lane on the wire. |

## Sending once at 128 nodes
Without second copies the lab's head start at 128 nodes and 1,000 orders/s was 290 / 868 us (p50 / p99) where it had been 495 / 1,687, which meets the aim of
1 ms. The other such pair was spoilt by the host. With 127 peers one lost copy falls inside the 1% that the measure forgives, so the line could be moved to just
below 128 at no visible cost. I left it. Nearly all the gain is in the lab's hub, which has half the frames to hand over, and a real peer would pay with a
repair for one copy in 10,000.

Sending on the link does help a real sender, so it now starts at 64 peers (38de5e3). In four pairs of runs p99 went from 1.7, 3.4, 2.4 and 1.6 ms to
1.1, 2.3, 1.8 and 4.3 ms.

## No gain
A spin of 150 us before each copy, in place of 60. Handing over every four datagrams. Thin link-time optimisation made no difference. Huge pages for the heap saved about 5% of the core thread, too little for a second allocator.

## Against release 0.1.0
18cdac4 and fd5f396 in turn, three times, on the Zen 3, with `evencast bench node` and `evencast lab run --colluders 0 --vouch all`. Every run is here.

| | Aim | fd5f396 | 18cdac4 |
|---|---|---|---|
| Hand-over p99, even flow, us | 200 | 1,270, 1,196, 1,291 | 665, 691, 484 |
| ... uneven flow, ms | | 7.3, 17.5, 14.6 | 5.9, 7.3, 6.9 |
| ... busiest node, ms | 0.2 | 38.9, 20.5, 35.9 | 3.3, 6.1, 3.9 |
| Cores, even flow | 0.6 | 1.31, 1.31, 1.37 | 1.10, 1.16, 1.05 |
| ... busiest node | 4 | 7.4, 6.8, 7.6 | 7.6, 8.0, 7.7 |
| Burst to 1,000 at p50, us | Half | 523, 551, 623 | 294, 328, 276 |
| ... busiest node | Half | 414, 361, 440 | 226, 256, 236 |
| Added delay p99, busiest node, ms | 6 | 15.0, 13.1, 13.4 | 12.4, 12.8, 15.3 |
| **128 nodes, 1,000 orders/s**: added delay p99, ms | 10 | 200, 254, 249 | 32, 33, 26 |
| Refused, of 10,000 | 0 | 640, 445, 1,055 | 0, 0, 0 |
| Hand-over p99, ms | 5 | 288, 254, 343 | 20, 16, 16 |
| Head start p99, ms | 1 | 28, 42, 78 | 7.3, 4.6, 4.6 |
| Orders for each core-second | | 9,797, 9,930, 10,420 | 8,539, 8,583, 8,548 |
| Core-seconds that the VM's host took, in the last 15 s | | 19, 14, 30 | 23, 17, 12 |

Each lab is its own commit's, so those rows show the lab's changes too, and pinning most of all. 0.1.0 does more for each core there, probably because a node that is
far behind takes many batches at each waking. The host was busy in all six. An earlier run of nearly the same build (318f6ec) gave 17, 9.8 and 2.3 ms, which still misses all three aims.

## What is left
In a burst the uneven flow still fills the core thread on Zen 3. Beside the signature, a batch costs about 8 us in some two dozen cache misses, spread over
the session, admission, stream, index and subscriber's tables. One record for each peer, or several receiving threads that each own some publishers, would be next.

## Designs that avoid work, for 0.3.0
None of these met an aim, and an ordinary node costs no less than it did. A profile of one on a VM with AVX-512 gave 19% to sleeping and waking, 10% to the curve, and no other function over 1.5%.
Its own five orders a second take another 0.2 cores, since each is 4,000 copies spread over 150 ms.

| Design | What it gave | Verdict |
|---|---|---|
| Second copies and acknowledgements go to a second socket, which wakes nobody (3a383d5) | At 100 nodes, 3,500-3,810 orders for each core-second, against 3,810-3,910 with nothing sent to that socket. At 128 nodes, 8,350-8,690 against 8,120-8,300 | Removed in 39ac947 |
| Shards that do not wake the node | To bound it, the benchmark sent each body's shards together. That gave 0.82-0.88 cores, against 0.71-0.95 | Lost in the noise, so not built. The kernel cannot bundle them, since each comes from another relay |
| A spin of 20 us before each copy, not 60 | 0.03 cores less, and copies 7 us later at p50 | Not taken |
| Checking a relayed batch's signature before its key | The signed digest would let a relay test guesses at the orders, and it is only one signature in eight | Not built |
| Instants on a common grid | It needs every clock and estimate to agree within about 100 us, which only the `clean` model gives | Not built |
| Several receiving threads, each for some publishers | It would mend the hand-over in bursts, at more cores. It needs the streams and the log split too | Not built, and the next thing to try |
| Second copies leave after their crowd's first ones | The head start at p50 was 235-247 us at 100 nodes, against 235-309 | Kept |

**The hand-written arithmetic.** Without the AVX-512 lanes an ordinary node took 0.92, 0.80 and 0.96 cores, against 0.88, 0.71 and 0.95 just before each, and 30 MiB more. So they stay.
The inversion was lost in that noise, and I removed it (d9e3d9e). It takes 1.2 us where a power takes 2.8. The build without it was then slower than 0.2.0 on Zen 3, as below, so I brought it back.
That build differed in much else, so the inversion can explain only part of the gap.

**The erasure code.** The library set up a matrix for each size of body at its first use, and bookings of 3 and 6 ms showed up in bursts. A Cauchy matrix needs no setting up.

Release 0.2.0 and a build with the second socket and no inversion, in turn, on a 32-core Zen 3. The host took 4-14 s of CPU from the old runs, and 31-77 s from the new ones, which were about twice as long.

| At p99 | 0.2.0 | That build |
|---|---|---|
| Ordinary node: hand-over, ms | 3.0, 3.3, 3.0 | 3.2, 5.0, 1.5 |
| Its cores | 0.85, 0.83, 0.90 | 0.94, 0.90, 0.95 |
| Busiest node: hand-over, ms | 3.3, 4.8, 3.6 | 5.9, 6.1, 7.3 |
| Its added delay, ms | 13.1, 14.6, 14.1 | 11.7, 14.7, 13.3 |
| The same at p50 | 7.7, 8.0, 7.9 | 5.8, 6.4, 6.3 |
| Its cores | 7.5, 7.7, 7.8 | 7.8, 8.3, 8.5 |
| 128 daemons: head start, ms | 4.0, 3.4, 6.0 | 6.9, 5.3, 2.5 |
| Their added delay, ms | 31, 23, 24 | 39, 32, 32 |
| Their hand-over, ms | 13.5, 11.8, 11.9 | 17.8, 14.6, 11.7 |
| 100 daemons: head start, ms | 1.7, 0.68, 1.9 | 2.1, 3.0, 2.5; with the second socket unused, 1.1, 2.1, 0.91 |

Gossipsub gave 190, 233 and 198 ms at 100 nodes, and 1,330-1,430 orders for each core-second. The busiest node now sends more spares, and its second thread looks more often. That is the price of [the late side](late-side.md).

[The next entry](filled-core-thread.md) traces the tail, and removes the inversion again.

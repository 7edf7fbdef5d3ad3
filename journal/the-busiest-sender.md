# The busiest publisher's own head start

Real figures are of `evencast bench node --clerks 31 --role busiest --seconds 4`, on a quiet machine of 32 AMD EPYC cores, of which the node had 20. Builds had no link-time optimisation. Pairs are p50 / p99 in us, and each is one run, on seeds 19801 to 19803.

## The problem
The publisher's copies had been seen to leave up to 2 ms late ([169.1](bugs/169.1-two-tails-grew.md)). The aim was a head start at p99 within twice its p50, with under 0.5% of bursts put off.

The rig mixed two things. A burst that moves whole is added delay, and gives nobody a head start. The rig now calls a burst put off if even its least late copy is 50 us late, and gives the departure error without that shift. It needs nothing from the node, so it still measures older programs.

## Where the time went
A trace of each system call and sleep of the sending threads, and of each booking, is in the commit "Trial: trace the senders again, with switches".

| Before | p50 | p99 |
|---|---|---|
| The planner wakes | 75-89 | 1,100-1,400 |
| It books 6,500 datagrams, and at most 14,300 | 790-960 | 3,700-4,800 |
| It gives them to the threads | 190-215 | 650-770 |
| A sending thread's sleep overruns | 52-57 | 800 |
| The head start | 317-348 | 418-710 |

**The limit.** A crowd of 1,000 keys takes 16 threads 150 us, at the 2.4 us that a sealed key costs. About two thirds of a sending thread's time is in the kernel, which here includes the far end of the veth and the rig's capture.

**Why the last were last.** In the slowest crowds only nine or ten threads were sending. Five or six were ready to run, and shared a core with another sender while other cores were idle. I had expected stalls of the host, and on a busy machine those do decide the tail: the same build had 1,516 us at p50 there.

## What each change gains

| Seed 19802 | Head start | Put off | Cores |
|---|---|---|---|
| Before | 326 / 450 | 2.1% | 5.1 |
| Shards give way, alone | 328 / 430 | 2.9% | 5.4 |
| And each thread on its own core | 263 / 341 | 2.6% | 5.4 |
| Or crowds sealed ahead | 240 / 327 | 3.1% | 5.1 |
| **All, on another such machine** | **182 / 238** | **0.3%** | 4.7 |
| Without the booking by the clock | 192 / 285 | 0.9% | 5.1 |
| Without their own cores | 234 / 321 | 0 | 4.8 |
| Without sealing ahead | 245 / 325 | 0 | 4.7 |

With all of them, the other seeds gave 201 / 268 with 0.6% put off, and 185 / 263 with none. Cores vary by half a core between like runs, so no change here shows in them. An ordinary node's head start was 235 / 377, and 296 / 607 without the threads' own cores, over 47 bursts.

**Cores of their own.** Each thread but the first two keeps to one core, which is never [the seat](the-seat.md). A crowd can spare a helper whose core another process takes, but not the first thread. Pinning those two as well gained nothing for the busiest, and gave an ordinary node 836 us at p99. Beside four busy loops the head start was 196 / 275, against 247 / 341 unpinned. In that one pair the hand-over was worse, at 206 / 1,390 against 189 / 985, and without the loops it was the same.

**Sealing ahead.** [An earlier change](fewer-batches.md) stopped it for bursts that follow each other closely, on the guess that their keys are warm. They are not, since each burst gives a key to another thread. That rule is gone.

**Booking.** The profile was flat: no function had over 7%. Each shard's delay and load were looked up in five passes, and whole departures were sorted twice. Fewer passes took a booking to 640-780 us at p50 and 2,600-4,300 at p99, and the planner from 0.165 to 0.14 cores. That is a fifth, where I had hoped for half. A simulated venue of 500 under `withhold` gave the same report before and after.

**The clock.** The planner had guessed when it would be done, from when the core thread gave it the batch and from the number of shards. That left out its own wake-up, and coding, which grows with the square of a body's size. It now reads the clock once the shards are dealt, and guesses only the rest. About one batch in a hundred more has its instant moved by over 1 ms instead, and the added delay stayed at 14.2 ms at p50.

I did not let an overdue shard excuse a burst from being put off. On a real link, such shards would leave together and queue ahead of keys, which this rig cannot show.

## Which goes first after a stall
A shard that was 300 us late went before every copy, however late that was. Now each shard has a latest time, counted from its own key, and goes first only if that is before the time of the next copy. On the quiet machine this shows only in the worst few bursts.

The benchmark does not price a late shard, and the simulator's sender keeps no order between the two. So the commit "Trial: switches, and a simulated sender whose shards give way" adds one, and stops all of a node's sending threads for 2 ms in every 50. It cannot play the old rule exactly: its "300 us" lets a later copy go first, and so flatters the old rule's copies. These are **simulated**, among 500 nodes at 20,000 orders/s.

| A shard gives way for | `withhold`: mean head start, on three seeds | `wave`: seeds with over 10 ms at p99 |
|---|---|---|
| 300 us | 854, 797, 801 | 3 of 13 |
| 1 ms | 840, 778 | 2 of 2, the same two as with 300 us |
| As long as its key allows | 845, 775, 775 | **8 of 13** |
| **The same, but 300 us for large bodies** | 845, 780, 776 | 3 of 13, and a fourth with 9.5 |

I had taken half of a large body's longer lead for spare time. In a wave it is not: about half as many keys again came before their bodies, and each of those makes a peer ask its group for spares, when relays are already out of their budget. So the shards of a body of 24 parts or more give way to copies for 300 us only.

## What the last fixes cost
- **One raw socket.** Where the link cannot be used, as with `--udp`, every copy is now steered through a raw socket, which all threads shared. Each now has its own. The head start was 348 / 434 on 8.7 cores, against 384 / 478 on 8.9 with one socket. Unsteered UDP, as in 0.5.0, gave 426 / 546 on 10.0, so pinning the next hop costs nothing. By default, a large venue's copies take neither way.
- **The hold's allowance** ([180.7](bugs/180.7-a-wait-for-a-processor-displaces-an-order.md)) cost nothing on the quiet machine: 582 batches and 14.4 ms without it, and 581 and 14.3 with it. But it is the worst of hundreds of delays. Among 1,000 daemons on starved machines, the median node held 1 ms longer, and six of the eight busiest 20 to 80 ms. The delay ran from a batch's stamp to the end of that turn, past a wait for the helpers and several wake-ups of other threads. Notices now leave first. What that gains was not measured.

## What lost

| Trial | Result |
|---|---|
| Fetching a key's schedule ahead, by guessing the pointer inside the library's type | 3 to 13% fewer cores in three pairs of four, and about 10 us off the head start. Not kept, since it reads another crate's private layout |
| Waking 25 us sooner | 301 / 390, against 328 / 430. It spins more, and does nothing for a thread that has no core |
| Sealing 300 us ahead, in place of 700 | No difference |

## What stands in the way
The head start is within 1.3 times the limit at p50. The cores are not lower: a million datagrams a second take 3.5 of them, mostly in the kernel. Of the 14 ms of added delay, 12 are the venue's hold. The bursts that are still put off are those whose planner lost its core for milliseconds after it had read the clock, and the largest bodies, which can be fitted up to twelve times and once took 14 ms.

# A crowded wire: bodies that leave early

This follows [the calendar](calendar.md), [bursts](bursts.md) and [the late side](late-side.md). All figures are simulated or replayed.

## The problem
At 4,000 nodes under `withhold+crowd-city`, the busiest publisher added 10.3 to 11.4 ms at p99 and refused up to 386 orders, so the main figure did not count. A burst from one node had a head start
of up to 106 ms, so overload was unfair as well.

## The roofline
The busiest node has a link of 25 Gbit/s, and 16 threads that send 4.6 million datagrams a second between them. These loads are the calendar's own, or computed from them.

| Case | A batch, and how often | Its bodies on the link | Of the link |
|---|---|---|---|
| 4,000 nodes under attack, calm | 4 KB every 4.5 ms | 1.6 ms | 35% |
| The same in a burst of 25,000 orders/s | 22 KB every 4.5 ms | 7.1 ms, of which 4.9 go to 580 peers with no relays | 160% |
| 1,000 nodes, 85,000 orders/s from one | 32 KB every 1.9 ms | 2.0 ms without spares | 105% |
| 4,000 nodes, the same | 32 KB every 1.9 ms | 3.7 ms without spares | 190% |

The threads are nearly as full as the link. With a link of 100 Gbit/s the second case still had over 10 ms of delay on 2 to 3.5% of that node's orders.

So a burst under attack does not fit, but it lasts 10 ms on average, and most peers are tens of milliseconds nearer than the farthest. The wire before their shards' time lay idle, because a shard could only wait.

Half of those 580 peers are colluders who ask for whole bodies. I looked for a way to refuse them, and found none. A liar's group says that it served, and so does a victim's. Relays from the whole venue cannot be crowded, but add up to 300 ms.

## How it was measured
A run of 4,000 nodes takes an hour of one core. So I wrote down the busiest node's peers and orders, and replayed them through the real planner alone, which takes seconds. The replay was a throwaway.
On the old code, with the jobs' own venues, it refused 0.1 to 3.3% of that node's orders, where the simulator had refused 0.7 to 3.8%.

The table has the share of that node's orders with over 10 ms of added delay, and the share refused, on seeds 2 and 3. It sends 29% of the honest orders, so the limits are about 3.4% and 0.35%. The first five rows replay 20 s, and the rest 8 s, so compare only within each part.

| Change, each on top of the last | Over 10 ms | Refused |
|---|---|---|
| Before | 9.0%, 4.9% | 1.8%, 3.3% |
| A shard takes the last free slot before its time, up to 20 ms early | 7.8%, 3.3% | 1.0%, 1.9% |
| Refuse at 30 ms of backlog, not 10 (with slots first filled to 70%) | 8.8%, 5.6% | 0.2%, 0 |
| A heavy body fills the next 4.5 ms at once | 6.7%, 5.1% | 0.2%, 0 |
| **All that follows, over the same 20 s** | 2.9%, 1.1% | 0, 0 |
| Over 8 s: the fourth row, but slots are filled to 96% at once | 4.6%, 2.6% | 0, 0 |
| Full datagrams for peers with no relays, and their extra shard (below) from 24 shards on, not 8 | 3.0%, 1.5% | 0, 0 |
| Up to 40 ms early | 3.0%, 0.4% | 0, 0 |

Sending early by itself, which had been proposed earlier, gained least. Taking the last free slot wastes the wire of the next few milliseconds, which no later batch can reach.

| Also tried | Result |
|---|---|
| Fill slots to half first, to leave room for later batches' far peers | No gain, and fewer gaps for keys. Dropped |
| Close a batch at 12 or 16 KB | 1 to 1.7 ms less at p90, but more shards, and so a longer tail and more refusals |
| Relays for the farthest city too | 10% fewer bytes, and 4 ms more delay on every order |
| No spares in a burst | 8.8% became 6.2%. But then two thirds of a city could make the rest late in any burst |
| Count the keys' overflow into later slots | Nothing changed. See below |

## What made a burst unfair
I printed each late batch with its late peers. There were three causes, and none was the link.

- **Shards were dropped as replays.** A full body takes about 200 counters, and the lane's window held 128. A small batch that overtook a large one cost whole groups the large one. The lane now has the wide window.
- **Peers with no relays lost a shard.** One datagram in 10,000 is lost, a body had 43, and 520 came each second. Each loss held up all later batches until repair. A large body now goes with one shard more.
- **The planning thread fell behind.** A full batch takes longer to lay out than the 1.9 ms between batches, so bursts were postponed off their slots and collided. In the replay keys left up to 3 ms late, and 0.1 ms once a booking allowed for the one before it.
  I first blamed keys that overbook their slots, and built that mend for nothing. The daemon books one burst at a time, so this was mostly a fault of the simulator's node.

I did not run the first two mends apart.

## Results
These are whole runs of the simulator, one each, at p99.

| | Head start | Added delay | Refused |
|---|---|---|---|
| 4,000 nodes under `withhold+crowd-city`, seed 3, before | 167 us | 11.0 ms | 386 |
| **After** | 168 us | 8.6 ms | 0 |
| 4,000 nodes, a burst from one, seed 1, before | 37 ms | 42 ms | 60% |
| **After** | 160 us | 52 ms | 44% |
| The same run, a burst from a few, before | 157 us | 11.5 ms | 5.5% |
| **After** | 159 us | 11.6 ms | 0 |
| 1,000 nodes, a burst from one, seeds 2 and 3, before | 106 and 35 ms | 27 and 25 ms | 26% and 23% |
| **After** | 864 and 164 us | 51 and 51 ms | 2.8% and 10% |
| 1,000 nodes, a burst from all and just after it, the same seeds, before | 0.2 and 108 ms | 47 and 24 ms | Up to 13% |
| **After** | 46 and 69 ms | 47 and 23 ms | Up to 12% |

Under attack, seeds 1 and 2 at 4,000 nodes were only replayed. Their orders for 2 s had at most 0.5% over 10 ms, and none refused. Over 20 s, seed 2 is close to the limit, since it draws a burst of 76 ms.
With no attack the delay is mostly the 4.5 ms between batches and the booking, and I left it alone.

## What it costs
- **A busy publisher's burst shows sooner.** A near peer can have a sealed shard 45 ms before its key, and over 60 ms when the instant then moves. It was 6 ms as a rule, and 30 ms at worst. It learns the batch's size and nothing else.
  A publisher that is not busy never fills the wire at once, so a lone large order is not shown sooner.
- An overloaded publisher delays orders by 30 to 50 ms before it refuses, where it was 15 to 40.
- An order that waits longer is likelier to be cut off by its publisher's death. At 4,000 nodes the busiest was killed 160 to 175 ms after it had taken 77 orders, and 1,500 peers had those up to 2.5 s late, by repair.
  The late peers that I looked at were all near it, so I take it that their keys had not left. That made the lull after the burst 2.5 s at p99, where it had been 17 ms. I did not trace why repair took so long.
- A booking takes about a fifth longer. It was half longer until departures were sorted by counting.

## What is left
- **85,000 orders/s from one node** does not fit the link at either size, so some are refused. At 1,000 nodes, leaving the group's list out of most shards would save about 6% (computed), which is nearly enough. At 4,000 only other links help: posts, or a second tier of relays.
- **A burst from all** makes 80,000 batches a second, which is about 1.3 cores of work for a receiver's one core thread. A lost copy of a busy publisher then waits 100 ms for repair, behind that backlog. About half a percent of peers are waiting at any time (computed), and by chance sometimes over one percent.
  Nothing that the publisher sends differently mends it, short of sending each copy twice to nodes that are already swamped.

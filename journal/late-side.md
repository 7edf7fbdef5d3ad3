# The late side: relays that cannot make anyone late

Unless they say otherwise, figures are simulated, on `clean`, at 20,000 orders/s, with `--estimator direct-ping`, and are the head start at p99.
[relays.md](relays.md) has the design that this one builds on.

## The problem
Release 0.2.0 missed every target for relays that fail, and none of the misses had been traced. At 4,000 nodes under `withhold+crowd-city` it gave 1.74 ms, nearly all
on the late side. I printed each late batch with its late peers by city, and then each datagram that left late. There were seven causes, and I had guessed only two.

| What the trace showed | Cause | Mend |
|---|---|---|
| Each publisher's first short body was 2.5 ms late in a whole city | Peers asked for spares only once the key had come, and a hundred asked each other at once | Holders pass spares on before the key |
| A city stayed behind for 0.5 to 2 s | Repair went to neighbours, who were the withholders, with a window of 8 KB | After two failed rounds it asks four peers in other cities |
| Two thirds withholding cost 61 ms in a burst | A node with a backlog asked for nothing | Holders judge in the order of arrival, so a backlog only delays them |
| The same cost 95 ms on another seed, with no burst | The spares left a group short once in 2,000 to 5,000 bodies, and a run has about 900 such draws | More spares for small bodies: once in 100,000 (computed) |
| Single direct orders were 400 us late for a whole city | The first sending thread stalled, and the second looked only 400 us later | It looks after 120 us |
| The two busiest publishers were up to 1.9 ms late all over Europe | The simulator began a burst before it had been booked, and held the threads until then. The daemon postpones such a burst | Both use one rule, and a booking allows for its own size |
| Fits brought the lateness back | Each publisher that relayed had a spell of its own | Only busy publishers relay, and a starved peer asks the others for insurance |

The sixth was a fault of the simulator, and the head start stayed near 1.8 ms until it was mended. I had been sure that it was relays with a backlog, and nearly lengthened their lead.

Reading the code found an eighth. A key that waited for its body was charged to its publisher as if it had been decoded, so relays could have an honest publisher's keys refused. I did not see
that happen in a run. Decoding is now charged when it is done.

## Knowing before the key that a body is short
A false shard looks like a true one until the key comes, which is why 0.2.0 waited for the key.

| Option | Verdict |
|---|---|
| Receivers count shards, and ask early | False shards defeat it, and a peer that gets no shard does not know that there is a body. Not built. |
| A Merkle proof in every shard | It adds about 64 bytes at every hop, and a colluder can make up a body to set off requests. Not built. |
| The publisher signs the shards | The same bytes, and a signature check for each body. Not built. |
| **Each holder of a spare gets prints of the other shards** | A holder knows from the publisher that the body exists. Nobody asks anybody, and nothing grows but the Spare frame. |

Prints of 32 bits do not fit beside a group of 128, and shared prints of 16 bits could be ground out. So each holder's prints are salted with a secret of its own.
I thought of pushing fewer shards, now that spares come in time. I did not, because lateness would then depend on the holders' backlog in every burst.

## One spell, not one for each publisher
When nine tenths of a city strike, its honest members are late until the publisher has heard. That cannot be helped, but it should happen once.

A bypass from every publisher at once is a lever: one false publisher can make all peers ask. **Insurance** is the same request, granted only while it costs under 1 ms of wire for a batch.
A false publisher can therefore switch it off, and then each of the few busy publishers costs a spell of its own. I found no evidence of starvation that a publisher cannot fake.

My first trigger was three short bodies in a row. It failed on two seeds of three, since a tenth of a city still gives a body about half the time. One body that never comes is now enough.

The test was wrong too. Its fits followed the wall clock, so the first could fall at the end of the first second. They now count from the start of the attack, so the second fit falls in the second that is judged.

## Added delay
An order waited for its batch, the disk, the booking, and then 3 ms for the relays of the farthest city. Those are usually few, so up to 4% of the venue now get whole bodies for being the farthest.
At 1,000 nodes that took added delay at p99 from 8.0 to 5.7 ms on seed 1. Where the farthest city is large it gains nothing. Sending the body during the sync would save about 1 ms more,
but all three drivers would have had to hold keys back for the disk. Not built.

What is left is the busiest node's link. Under attack about 570 peers get whole bodies from it. In a burst of five times the rate, a batch then needs 7 to 10 ms of a 25 Gbit/s link, and one
closes every 4.5 ms. A later batch whose shards fall in that full stretch moves past the whole of it, by up to 27 ms, and the node refuses orders meanwhile.

I first blamed the keys' search for a gap, and let a burst that has had to move bear a queue of up to 300 us (52e33bf). That helped one seed and not the other, and the long moves stayed. So it is the shards that wait.
The next design to try is to send them earlier when the link is full, since a near peer's sealed body could leave tens of milliseconds ahead. It needs a lane whose counters may come out of order, and it shows a batch's size sooner.

4,000 nodes under `withhold+crowd-city` for 2 s, with about 35,000 honest orders. **Only a run with at most 10 ms of added delay and under 0.1% refused counts, and none of the new ones here does.**

| | Head start | Added delay | Refused |
|---|---|---|---|
| 0.2.0, seed 1 | 1.74 ms | 9.6 ms | 0 |
| Before 52e33bf, seeds 1, 2 and 3 | 166, 171 and 167 us | 10.0003, 11.7 and 11.7 ms | 6, 164 and 386 |
| After it, seeds 2 and 3 | 167 and 166 us | 11.7 and 10.5 ms | 119 and 415 |
| Before it, seed 1, with every colluder drawing whole bodies | 165 us | 10.7 ms | 1,202 |

So on seed 1 the new design adds more delay than 0.2.0 did, and refuses more. The simulator used to hide a late booking in the head start, and there are now more spares and more whole bodies. I did not separate those causes.

## Results for relays that fail
1,000 nodes, the worst of three seeds. The first two rows and the last were taken before insurance.

| | 0.2.0: first second | Next second | Now: first second | Next second |
|---|---|---|---|---|
| Two thirds of far cities withhold | 61 ms | 383 us | 233 us | 194 us |
| Nine tenths | 2,375 ms | 1,764 ms | 311 ms | 182 us |
| Nine tenths, in fits | 415 ms | 307 ms | 239 ms | 177 us on two seeds, and **119 ms** on the third |
| A third of the venue dies | 1.44 ms | 300 us | 179 us | 190 us |

On that third seed the first fit starved nobody, so the one spell fell in the next second. It lasted about 250 ms. In those runs the busiest node sends 3.7-4.0 Gbit/s, where 0.2.0 sent 2.8.

## Fewer ways to travel
Split keys and hauls to posts each had their own assembler of bodies. There is now one (d75d4da), and the others only produce a key for it. A batch still has five ways to travel: as a copy, as a body and a key,
as a body and shares, as a haul, and by repair. A body and a key could replace the copy, but most orders would then cost two datagrams for each peer.

## A mistake that a test caught
Once holders judged for themselves, I removed the rule by which a short peer that knows no group asks its near peers. But relays can starve one peer and serve every holder, and a publisher that seldom relays has never
told that peer its group. Such a peer waited up to 313 ms for repair, which was 676 us of harm at 300 nodes. The rule is back.

## Strikes that make nobody late
The third seed of the fits still had 128 ms in its second second. The trace showed that its first fit met only about four relayed bodies. Spares brought them nearly in time, which left each victim's debt under the 15 ms for a bypass.
So the lateness had not come back: it came for the first time. But the victims had seen the evidence, and had thrown it away.

| Option | Verdict |
|---|---|
| Leave after any body that needs a spare | One in 10,000 does at 15% withholding, so in time every group would leave. Not built. |
| Leave after any body that is short at its key | A stall of the publisher looks the same. Not built. |
| **Charge a body that needed spares for each relay that was lacking from a third** | A tenth of a city serving is left after two bodies. A group that lost a few by chance pays what it did. |

Reading the code found two more ways back. A peer asked a publisher for insurance only on seeing its key, which is a round trip too late for one that first relays in a burst. It now tells every member. And insurance waited up to 200 ms for the next regrouping, where it now waits 10.

| Nine tenths in fits | First second, before | After | Next second, before | After | Busiest node, Gbit/s, before | After |
|---|---|---|---|---|---|---|
| Seed 1 | 130 ms | 68 ms | 174 us | 177 us | 4.00 | 4.00 |
| Seed 2 | 239 ms | 221 ms | 181 us | 172 us | 3.72 | 3.76 |
| Seed 3 | 179 us | 183 us | 128 ms | 186 us | 3.73 | 4.06 |

I ran the three changes only together. When two thirds withhold, more peers now ask for insurance, and the busiest node sends 4.4 Gbit/s where it sent 3.6, on seed 1.

**What cannot be mended this way.** Relays that have always served still choose when each victim has its one spell. And insurance stops at 1 ms of wire, which at 4,000 nodes colluders can use up by asking, so each busy publisher can cost a spell of its own.
Granting it to a fifth of the venue at any size would close that, but would give the busiest node 300 more whole bodies in each burst, when [its link is already over full](crowded-wire.md). Not built.

**Real daemons** have now run past withholding relays. `lab run --link-mbit-s` makes a small venue relay by its own rules. With 48 daemons under `withhold`, and under two forms of `crowd-city` with 18 colluders among a city's 20, all 95,000 copies came and every promise was kept.
The machine was so loaded that the lab was 180 to 560 ms late at p99, so those runs say nothing of times.
